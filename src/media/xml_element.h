#pragma once

#include <absl/strings/ascii.h>
#include <libxml/parser.h>

#include <memory>
#include <string>
#include <vector>

namespace stripecast {

using XmlDocument = std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)>;

// Returns null unless `text` is well-formed and has no document type, whose entities could expand without a bound. If
// `encoding` is not null, it overrides the one that `text` declares.
inline XmlDocument ParseXml(std::string_view text, const char* encoding = nullptr) {
  XmlDocument document(xmlReadMemory(text.data(), static_cast<int>(text.size()), nullptr, encoding,
                                     XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING |
                                         (encoding == nullptr ? 0 : XML_PARSE_IGNORE_ENC)),
                       xmlFreeDoc);
  if (document && document->intSubset != nullptr) document.reset();
  return document;
}

// An XML element, with the elements from which it inherits attributes and children. Namespaces are ignored.
class XmlElement {
 public:
  // `nodes` has the element itself first, and is empty for one that is absent.
  explicit XmlElement(std::vector<const xmlNode*> nodes) : nodes_(std::move(nodes)) {}

  [[nodiscard]] bool is_present() const { return !nodes_.empty(); }
  [[nodiscard]] std::string GetText() const { return TakeString(xmlNodeGetContent(nodes_.front())); }

  [[nodiscard]] XmlElement InheritFrom(const XmlElement& parent) const {
    XmlElement element = *this;
    element.nodes_.insert(element.nodes_.end(), parent.nodes_.begin(), parent.nodes_.end());
    return element;
  }

  [[nodiscard]] std::string GetAttribute(const char* name, const std::string& default_value = "") const {
    for (const xmlNode* node : nodes_) {
      if (xmlChar* value = xmlGetProp(node, reinterpret_cast<const xmlChar*>(name))) return TakeString(value);
    }
    return default_value;
  }

  // Returns the children called `name` as one element, in which each inherits from those after it.
  [[nodiscard]] XmlElement MergeChildren(std::string_view name) const {
    std::vector<const xmlNode*> children;
    for (const xmlNode* node : nodes_) {
      for (const xmlNode* child = node->children; child != nullptr; child = child->next) {
        if (child->type == XML_ELEMENT_NODE && reinterpret_cast<const char*>(child->name) == name)
          children.push_back(child);
      }
    }
    return XmlElement(std::move(children));
  }

  // Leaves out inherited children.
  [[nodiscard]] std::vector<XmlElement> ListChildren(std::string_view name) const {
    std::vector<XmlElement> children;
    if (!is_present()) return children;
    const XmlElement merged = XmlElement({nodes_.front()}).MergeChildren(name);
    children.reserve(merged.nodes_.size());
    for (const xmlNode* node : merged.nodes_) children.emplace_back(std::vector{node});
    return children;
  }

 private:
  static std::string TakeString(xmlChar* text) {
    const std::unique_ptr<xmlChar, xmlFreeFunc> owner(text, xmlFree);
    return text == nullptr ? "" : std::string(absl::StripAsciiWhitespace(reinterpret_cast<const char*>(text)));
  }

  std::vector<const xmlNode*> nodes_;
};

}  // namespace stripecast
