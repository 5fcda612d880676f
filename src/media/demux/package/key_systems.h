#pragma once

#include "media/demux/package/package.h"
#include "media/xml_element.h"

// The DRM signalling of a package. A system that has a `pssh` box is recorded with it, whichever manifest states it.
namespace stripecast {

// Converts the attributes of an EXT-X-KEY tag. Returns nullopt for an inline `identity` key, which is either a content
// key or only its id. Fails if no player could use the tag in another playlist.
Result<std::optional<proto::KeySystem>> ParseKeyTag(const std::string& key_format, const std::string& uri);
// Returns the systems that the ContentProtection elements of `representation` and its ancestors give a `pssh` box.
std::vector<proto::KeySystem> ParseContentProtection(const XmlElement& representation, const XmlElement& set);

// `other` is a second manifest for the segments of `package`, whose inputs get the systems that only `other` states.
void MergeKeySystems(const Package& other, Package& package);

}  // namespace stripecast
