#include "base/quantities.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using testing::HasSubstr;

TEST(QuantitiesTest, ParsesEverySpellingOfASize) {
  for (const char* text :
       {"10G", "10g", "10GiB", "10gib", "10Gi", " 10 GiB\r", "10240M", "10737418240", "10737418240B"}) {
    EXPECT_EQ(*ParseSize(text), 10 * kGiB) << text;
  }
  EXPECT_EQ(*ParseSize("1.5k"), 1536U);
  EXPECT_EQ(*ParseSize("9223372036854775807"), uint64_t{INT64_MAX});
}

TEST(QuantitiesTest, RefusesWrongSizesAndNamesThem) {
  for (const std::string_view text :
       {"", "G", "-1", "1.5", "1..5G", "10X", "10GG", "1e3", "0x10", "8192P", "9223372036854775808"}) {
    EXPECT_THAT(ParseSize(text).status().message, HasSubstr(fmt::format("{:?}", text)));
  }
  EXPECT_THAT(ParseSize("10GB").status().message, HasSubstr("ambiguous"));
}

TEST(QuantitiesTest, ParsesDurations) {
  EXPECT_EQ(*ParseDuration("0"), 0s);
  EXPECT_EQ(*ParseDuration("1.5"), 1500ms);
  EXPECT_EQ(*ParseDuration("250ms"), 250ms);
  EXPECT_EQ(*ParseDuration("2D"), 48h);
  EXPECT_EQ(*ParseDuration("6m"), 6min);
  EXPECT_EQ(*ParseDuration("6MS"), 6ms);
  EXPECT_EQ(ParseDuration("6M").status().message,
            "ambiguous duration \"6M\": write 6m for minutes, or 180d for months of 30 days");
  for (const char* text : {"", "-1", "soon", "1y", "99999999d"}) EXPECT_FALSE(ParseDuration(text).ok()) << text;
}

TEST(QuantitiesTest, ParsesCountsUpToTheMaximum) {
  EXPECT_EQ(*ParseCount("255", 255), 255U);
  for (const char* text : {"256", "-1", "", "1 ", "1.0"}) EXPECT_FALSE(ParseCount(text, 255).ok()) << text;
}

TEST(QuantitiesTest, FormatsSizes) {
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(1536), "1.5 KiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16 EiB");
}

}  // namespace
}  // namespace rowan
