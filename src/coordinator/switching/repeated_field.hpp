#pragma once

#include <algorithm>

namespace zomara {

/// `std::erase_if` for a repeated field of a message.
template <typename Field, typename Predicate>
void erase_elements_if(Field& field, Predicate is_erased) {
  field.erase(std::remove_if(field.begin(), field.end(), is_erased), field.end());
}

}  // namespace zomara
