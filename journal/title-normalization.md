# Title names in two Unicode normalizations

A name from a macOS file is often decomposed (NFD), while keyboards produce NFC, so a listed title was "not found".

Normalizing each name at the API would hide the NFD titles of 0.1.0, and migrating them would merge two titles wherever
both forms exist. Neither was built. Names stay as stored, and the catalog's index also maps the NFC form of each
unnormalized name to it. Restoring from the nodes matches exact names only, so it never renames one of such a pair.

Left open: the first ingests of both forms, begun before either record is visible, still create two titles.
