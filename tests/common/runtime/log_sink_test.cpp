#include "common/runtime/log_sink.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <gmock/gmock.h>
#include <spdlog/logger.h>

namespace zomara {
namespace {

std::string read_available_text(const FileDescriptor& reader) {
  std::string text(1 << 22, 0);
  text.resize(::read(reader.get(), text.data(), text.size()));
  return text;
}

TEST(NonBlockingLogSinkTest, DropsAndCountsLinesWhileTheReaderIsStopped) {
  constexpr int line_count = 20'000;
  for (const bool is_socket : {false, true}) {
    std::array<int, 2> ends{};
    ASSERT_EQ(is_socket ? ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) : ::pipe(ends.data()),
              0);
    const FileDescriptor reader(ends[0]);
    const FileDescriptor writer(ends[1]);
    spdlog::logger logger("relay:0", std::make_shared<NonBlockingLogSink>(writer.get()));
    logger.set_pattern("%v");
    for (int index = 0; index < line_count; ++index) {
      logger.info("{:100}", index);
    }
    const auto dropped_count = line_count - std::ranges::count(read_available_text(reader), '\n');
    logger.info("next");
    EXPECT_EQ(read_available_text(reader),
              fmt::format("the log was full; lines dropped: {}\nnext\n", dropped_count));
    EXPECT_EQ(::fcntl(writer.get(), F_GETFL) & O_NONBLOCK, 0);
  }
}

TEST(NonBlockingLogSinkTest, DoesNotWaitForAnOutputThatCannotBeReopened) {
  // Like a file on a stalled disk, a full event counter blocks each write of 8 bytes.
  const FileDescriptor output(::eventfd(0, 0));
  ::eventfd_write(output.get(), UINT64_MAX - 1);
  spdlog::logger logger("relay:0", std::make_shared<NonBlockingLogSink>(output.get()));
  logger.set_pattern("%v");
  auto logging = std::async(std::launch::async, [&] { logger.info("1234567"); });
  EXPECT_EQ(logging.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  read_available_text(output);
  EXPECT_EQ(read_available_text(output), "1234567\n");
}

}  // namespace
}  // namespace zomara
