#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include <fmt/format.h>

namespace zomara {

/// What an import defaulted, changed or omitted. Each note lists the items that it applies to.
class ImportNotes {
 public:
  void add_note(const std::string& text, const std::string& item = "") {
    const auto match = std::ranges::find(notes_, text, &Note::text);
    Note& note = match == notes_.end() ? notes_.emplace_back(Note{text}) : *match;
    if (!item.empty()) {
      note.items.push_back(item);
    }
  }

  std::string format_notes() const {
    std::string text;
    for (const Note& note : notes_) {
      text += fmt::format("- {}{}{}.\n", note.text, note.items.empty() ? "" : ": ",
                          fmt::join(note.items, ", "));
    }
    return text;
  }

 private:
  struct Note {
    std::string text;
    std::vector<std::string> items;
  };

  std::vector<Note> notes_;
};

}  // namespace zomara
