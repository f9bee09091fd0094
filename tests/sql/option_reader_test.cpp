#include "plan/option_reader.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(OptionReader, ParsesFlinkDurations) {
  EXPECT_EQ(ParseDurationMs("250"), 250);
  EXPECT_EQ(ParseDurationMs(" 1MIN "), 60'000);
  EXPECT_EQ(ParseDurationMs("2 days"), 172'800'000);
  EXPECT_EQ(ParseDurationMs("1500 micros"), 1);
  for (const char* text : {"", "s", "-1 s", "1.5 s", "1 week", "9223372036854775807 s"}) {
    EXPECT_EQ(ParseDurationMs(text), std::nullopt) << text;
  }
}

TEST(OptionReader, RefusesInvalidAndUnreadOptions) {
  const TableDefinition table{.name = "t", .options = {{"flag", {"TRUE"}}, {"count", {"x"}}, {"fromat", {"json"}}}};
  OptionReader reader(table);
  EXPECT_TRUE(reader.GetBool("flag", false));
  EXPECT_EQ(reader.GetChoice("mode", {"first", "second"}), "first");
  EXPECT_THAT([&] { reader.GetInteger("count", 0); }, ThrowsMessage<PlanError>(HasSubstr("expected an integer")));
  EXPECT_THAT([&] { reader.GetRequiredString("format"); }, ThrowsMessage<PlanError>(HasSubstr("has 'fromat'")));
  EXPECT_THAT([&] { reader.RefuseUnknownOptions(); }, ThrowsMessage<PlanError>(HasSubstr("did you mean 'format'")));
}

}  // namespace
}  // namespace lockstep
