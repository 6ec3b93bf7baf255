# Writes OUTPUT, a C++ file whose FUNCTION returns the bytes of INPUT.
file(READ ${INPUT} content HEX)
string(REGEX REPLACE "(..)" "\\\\x\\1" content "${content}")
file(WRITE ${OUTPUT} "#include <string_view>
namespace zomara {
std::string_view ${FUNCTION}() {
  static constexpr char content[] = \"${content}\";
  return {content, sizeof(content) - 1};
}
}
")
