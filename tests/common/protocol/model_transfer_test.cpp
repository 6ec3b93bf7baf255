#include "common/protocol/model_transfer.hpp"

#include <algorithm>

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

Outbox request_chunks(const ChunkedModel& model, ModelAssembler& assembler) {
  Outbox outbox;
  model.answer_request({}, assembler.make_request()->model_request(), outbox);
  return outbox;
}

TEST(ModelTransferTest, LargestModelSurvivesLossAndReordering) {
  Random random(1);
  std::string content(max_model_chunk_count * model_chunk_size - 1, '\0');
  std::ranges::generate(content, [&] { return static_cast<char>(random()); });
  const ChunkedModel model(content);
  ModelAssembler assembler(model.get_hash());
  std::optional<std::string> received;
  for (int round = 0; round < 30 && !received; ++round) {
    Outbox chunks = request_chunks(model, assembler);
    EXPECT_LE(chunks.size(), max_chunks_per_request);
    random.shuffle(chunks);
    for (const OutgoingMessage& chunk : chunks) {
      EXPECT_LE(chunk.message->ByteSizeLong(), max_message_size);
      if (random.draw_bernoulli(0.8)) {
        received = assembler.add_chunk(chunk.message->model_chunk());
      }
    }
  }
  EXPECT_EQ(received, content);
}

TEST(ModelTransferTest, RestartsAfterContentWithWrongHash) {
  const ChunkedModel model("model");
  ModelAssembler assembler(model.get_hash());
  wire::ModelChunk corrupted = request_chunks(model, assembler).at(0).message->model_chunk();
  corrupted.set_data("other");
  EXPECT_FALSE(assembler.add_chunk(corrupted));
  corrupted.set_chunk_count(~0U);
  EXPECT_FALSE(assembler.add_chunk(corrupted));
  EXPECT_EQ(assembler.add_chunk(request_chunks(model, assembler).at(0).message->model_chunk()),
            "model");
}

}  // namespace
}  // namespace zomara
