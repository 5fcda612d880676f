# No guide names the library versions that the loader needs

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** With dash.js 4.7.4, `initialize` threw a `TypeError`.

**Cause.** The adapter needs the loader interface of dash.js 5.

**Fix.** The guide and the package's README name the versions. `peerDependencies` would also reject an application that has an older library for another purpose.

**Test.** None; the fix is documentation.
