#pragma once

#include <absl/strings/ascii.h>
#include <libxml/tree.h>

#include <memory>
#include <string>
#include <vector>

namespace stripecast {

// An element of an MPD, with the elements from which it inherits attributes and children. Namespaces are ignored.
class MpdElement {
 public:
  // `nodes` has the element itself first, and is empty for one that is absent.
  explicit MpdElement(std::vector<const xmlNode*> nodes) : nodes_(std::move(nodes)) {}

  [[nodiscard]] bool is_present() const { return !nodes_.empty(); }
  [[nodiscard]] std::string GetText() const { return TakeString(xmlNodeGetContent(nodes_.front())); }

  [[nodiscard]] MpdElement InheritFrom(const MpdElement& parent) const {
    MpdElement element = *this;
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
  [[nodiscard]] MpdElement MergeChildren(std::string_view name) const {
    std::vector<const xmlNode*> children;
    for (const xmlNode* node : nodes_) {
      for (const xmlNode* child = node->children; child != nullptr; child = child->next) {
        if (child->type == XML_ELEMENT_NODE && reinterpret_cast<const char*>(child->name) == name)
          children.push_back(child);
      }
    }
    return MpdElement(std::move(children));
  }

  // Leaves out inherited children.
  [[nodiscard]] std::vector<MpdElement> ListChildren(std::string_view name) const {
    std::vector<MpdElement> children;
    if (!is_present()) return children;
    const MpdElement merged = MpdElement({nodes_.front()}).MergeChildren(name);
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
