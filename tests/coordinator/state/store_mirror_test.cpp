#include "coordinator/state/store_mirror.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/interface/memory_store.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

struct Mirror : testing::Test {
  void append_record(Stream stream, const std::string& bytes) {
    const PreparedWrite write = writer.prepare_write(writer.get_head(), {{stream, bytes}});
    for (const StoreRequest& request : write.part_requests) {
      store.apply_request(request);
      read_pages(1);
      ASSERT_EQ(reader.get_error(), "");
    }
    ASSERT_EQ(store.apply_request(write.request).status, StoreStatus::succeeded);
    writer.apply_write(write);
  }

  void append_incidents(std::uint64_t first_id, std::uint64_t last_id) {
    for (std::uint64_t id = first_id; id <= last_id; ++id) {
      stored::Incident incident;
      incident.set_id(id);
      append_record(Stream::incident, incident.SerializeAsString());
    }
  }

  void read_pages(int page_count) {
    for (int page = 0; page < page_count; ++page) {
      reader.apply_read(store.apply_request(reader.make_read()));
    }
  }

  Grid grid{.units = {{"G1"}}, .feeders = {{"F1"}, {"F2"}}};
  MemoryStore store;
  StoreMirror writer{grid};
  StoreMirror reader{grid};
};

TEST_F(Mirror, CatchesUpInPagesPastTrimmedRecords) {
  append_incidents(1, 50);
  read_pages(3);
  EXPECT_FALSE(reader.is_caught_up());
  append_incidents(51, 250);
  read_pages(40);
  ASSERT_TRUE(reader.is_caught_up());
  EXPECT_EQ(reader.get_state().incidents.size(), 100);
  EXPECT_EQ(reader.get_state().incidents.front().id(), 151);
  EXPECT_EQ(store.get_entries().size(), 101);
}

TEST_F(Mirror, RefusesAnUnknownFormatVersion) {
  stored::Head head;
  head.set_format_version(2);
  store.apply_request({.puts = {{std::string(head_key), head.SerializeAsString()}}});
  read_pages(2);
  EXPECT_EQ(reader.get_error(),
            "zomara/head has format version 2, and this program reads only version 1");
  EXPECT_FALSE(reader.is_caught_up());
}

TEST_F(Mirror, NamesAMissingRecord) {
  append_incidents(1, 3);
  const std::string key = get_record_key(Stream::incident, 1);
  store.apply_request({.deletes = {{key}}});
  read_pages(5);
  EXPECT_THAT(reader.get_error(), HasSubstr(key));
  EXPECT_FALSE(reader.is_caught_up());
}

TEST_F(Mirror, RefusesARecordWithAFeederOutsideTheGrid) {
  stored::LogBatch batch;
  batch.add_records()->set_feeder(2);
  append_record(Stream::log, batch.SerializeAsString());
  read_pages(2);
  EXPECT_THAT(reader.get_error(), HasSubstr("corrupt"));
  EXPECT_TRUE(reader.get_state().log.get_entries().empty());
}

TEST_F(Mirror, RecordAboveTheTransactionLimitIsStoredInPartsAndTrimmedWhole) {
  for (const std::size_t size : {4'000'000, 2'800'000, 10}) {
    const std::string bytes = std::string(size - 1, 'x') + 'y';
    append_record(Stream::switching, bytes);
    read_pages(2);
    EXPECT_TRUE(reader.get_state().switching == bytes) << size;
  }
  EXPECT_EQ(store.get_entries().size(), 2);
}

TEST_F(Mirror, PartsOfOneRecordSpanPages) {
  stored::Incident incident;
  for (int index = 0; index < 500'000; ++index) {
    incident.add_losses()->set_reported_ns(index + 1);
  }
  append_record(Stream::incident, incident.SerializeAsString());
  read_pages(1);
  EXPECT_FALSE(reader.is_caught_up());
  read_pages(1);
  EXPECT_EQ(reader.get_state().incidents.at(0).losses_size(), 500'000);
}

TEST_F(Mirror, ElectionRemovesUncommittedParts) {
  append_incidents(1, 1);
  stored::Head head = writer.get_head();
  store.apply_request(writer.prepare_write(head, {{Stream::switching, std::string(2'000'000, 'x')}})
                          .get_next_request());
  head.set_term(head.term() + 1);
  store.apply_request(writer.prepare_write(head, {}).request);
  EXPECT_EQ(store.get_entries().size(), 2);
}

TEST_F(Mirror, WriteMayReplaceItsOwnRecord) {
  store.apply_request(
      writer.prepare_write({}, {{Stream::switching, "a"}, {Stream::switching, "b"}}).request);
  read_pages(2);
  EXPECT_EQ(reader.get_state().switching, "b");
}

TEST(Retention, KeepsOrdersLongerThanRowsAndRowsForAMinute) {
  for (const std::size_t feeder_count : {1, 460, 10'000, 100'000}) {
    const std::uint64_t row_count = get_retained_count(Stream::table_rows, feeder_count);
    EXPECT_GE(get_retained_count(Stream::order, feeder_count), row_count + 13);
    EXPECT_GE(row_count, 80);
  }
}

TEST(RowEncoding, KeepsTheStateAndTheSignOfTheLoad) {
  for (const double load_mw : {-3.2101, 0.0, 1e-6, 2.5, 9'999.0}) {
    const FeederRow row = decode_row(encode_row({wire::FEEDER_SILENT, true, load_mw}));
    EXPECT_EQ(row.state, wire::FEEDER_SILENT);
    EXPECT_TRUE(row.is_estimated);
    EXPECT_NEAR(row.load_mw, load_mw, 1e-4);
    EXPECT_EQ(row.load_mw > 0, load_mw > 0);
  }
}

}  // namespace
}  // namespace zomara
