#include "operations/grants/rights_sheet.h"

#include <gmock/gmock.h>

namespace feedrelay {
namespace {

using testing::HasSubstr;

const WallTime kKickOff{1'812'736'800s};  // 2027-06-11T18:00:00Z

std::string get_error(std::string_view text) {
  const Result<RightsSheet> sheet = parse_rights_sheet(text, {});
  return sheet ? "" : sheet.error().message;
}

std::string encode_utf16(std::string_view text) {
  std::string bytes = "\xFF\xFE";
  for (const char character : text) bytes += {character, '\0'};
  return bytes;
}

TEST(RightsSheetTest, EachWayOfSavingGivesTheSameRights) {
  const std::string time = "2027-06-11T18:00:00Z";
  for (const std::string& text : {
           "name,region,feeds,expires,priority\ntv,eu,\"a,b\"," + time + ",5\n",
           "\xEF\xBB\xBFName;Region;Feeds;Expires;Priority;;\r\ntv;eu;a,b;" + time + ";5,0;;\r\n;;;;;;\r\n",
           "sep=;\rRights \"2027\r\r--name;--region;--feeds;--expires;--priority\rtv;eu;\"a;b\";" + time + ";5",
           "Priority , Expires , Notes , Feeds , Region , Name\n5 , " + time +
               ", \"x \"\"y\"\"\nz\" , \"a\nb\" , eu , tv\xC2\xA0\n",
           encode_utf16("name\tregion\tfeeds\texpires\tpriority\r\n# comment\r\ntv\teu\ta b\t" + time + "\t5\r\n"),
       }) {
    const Result<RightsSheet> sheet = parse_rights_sheet(text, {});
    ASSERT_TRUE(sheet) << text << sheet.error().message;
    ASSERT_EQ(sheet->holders.size(), 1U);
    const SheetHolder& holder = sheet->holders[0];
    EXPECT_EQ(std::tuple(holder.name, holder.region, holder.priority), std::tuple("tv", "eu", 5U));
    ASSERT_EQ(holder.windows.size(), 1U);
    EXPECT_EQ(holder.windows[0].feeds, (std::vector<std::string>{"a", "b"}));
    EXPECT_EQ(holder.windows[0].expiry, kKickOff);
  }
}

TEST(RightsSheetTest, TheRowsOfAHolderAreItsWindowsAndShareItsCells) {
  const RightsSheet sheet =
      parse_rights_sheet("name,region,feeds,no_replay,max subscriptions\ntv,eu,a,TRUE,\nradio,us,b,,\ntv,,c,,2\n", {})
          .value();
  const SheetHolder& holder = sheet.holders.at(0);
  EXPECT_EQ(holder.max_subscriptions, 2U);
  EXPECT_TRUE(holder.windows.at(0).excludes_replay && !holder.windows.at(1).excludes_replay);
  EXPECT_EQ(holder.windows[1].line_number, 4U);
}

TEST(RightsSheetTest, EachFaultIsNamedWithItsLine) {
  const std::string header = "name,region,feeds,priority\n\"tv\",eu,\"a\nb\",1\n";
  for (const auto& [row, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {"tv,us,a,1\n", "line 4: region \"us\" differs from eu"},
           {"tv,eu,a,2\n", "line 4: priority \"2\" differs from 1"},
           {"TV,eu,a,1\n", "line 4: name TV differs only in case"},
           {",eu,a,1\n", "line 4: name is empty"},
           {"../tv,eu,a,1\n", "line 4: name \"../tv\""},
           {"#N/A,eu,a,1\n", "line 4: name \"#N/A\""},
           {"#REF!,,,\n", "line 4: \"#REF!\" is no valid row"},
           {"radio,eu,#NV,1\n", "line 4: "},
           {"radio,,a,1\n", "line 4: radio needs either a region or a venue"},
           {"radio,eu,,1\n", "line 4: feeds is empty"},
           {"radio,eu,a,b,1\n", "line 4: the row has 5 cells"},
           {"radio,eu,a,\"1,000\"\n", "line 4: priority \"1,000\""},
           {"radio,eu,\"a\n", "line 4: a quotation mark opens"},
           {"radio,eu,a\n", "line 4: the row has 3 cells, and the header 4"},
           {"radio,eu,a", "line 4: the file ends after 3 of 4 cells"},
           {"a,eu,a,x\nb,eu,a,y\n", "line 5: priority \"y\""},
       }) {
    EXPECT_THAT(get_error(header + row), HasSubstr(message));
  }
  EXPECT_THAT(get_error(""), HasSubstr("no row is a header"));
  EXPECT_THAT(get_error("PK\x03\x04"), HasSubstr("save the sheet as CSV"));
}

TEST(RightsSheetTest, AColumnThatMayBeARestrictionIsNotIgnored) {
  EXPECT_THAT(get_error("name,region,feeds,expirse\ntv,eu,a,\n"), HasSubstr("name it expires"));
  EXPECT_THAT(get_error("name,region,feeds,limit\ntv,eu,a,2\n"), HasSubstr("name it max-subscriptions"));
  EXPECT_THAT(get_error("name,region,feeds,until\ntv,eu,a,2027-06-11T18:00Z\n"), HasSubstr("has dates"));
  EXPECT_THAT(get_error("name,region,feeds,feeds\ntv,eu,a,b\n"), HasSubstr("two columns"));
  EXPECT_EQ(
      parse_rights_sheet("name,region,feeds,package,#signed\ntv,eu,a,gold,2027-01-01\n", {}).value().ignored_columns,
      std::vector<std::string>{"package"});
}

TEST(CellValuesTest, TimesAreReadInTheirUsualFormats) {
  const TimeConventions conventions{parse_time_zone("+02:00").value(), DateOrder::kMonthFirst};
  for (const char* text :
       {"2027-06-11T18:00:00Z", "2027-06-11t18:00:00.000z", "2027-06-11 18:00 UTC", "2027-06-11 15:00:00-0300",
        "2027-06-11 20:00", "2027/6/11 20:00", "6/11/27 8:00 PM", "11-Jun-2027 20:00", "June 11, 2027 8:00pm",
        "Fri, 11 Jun 2027 18:00:00 GMT", "1812736800"}) {
    EXPECT_EQ(parse_cell_time(text, conventions, false).value_or(WallTime{}), kKickOff) << text;
  }
  EXPECT_EQ(parse_cell_time("11.06.2027 18:00Z", {}, false).value(), kKickOff);
  EXPECT_EQ(parse_cell_time("13/06/2027 18:00Z", {}, false).value(), kKickOff + 48h);
  EXPECT_EQ(parse_cell_time("2027-06-11 24:00Z", {}, false).value(), kKickOff + 6h);
  EXPECT_EQ(parse_cell_time("2027-06-11", conventions, true).value(), kKickOff - 20h);
}

TEST(CellValuesTest, NoAmbiguousTimeIsGuessed) {
  for (const auto& [text, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {"2027-06-11 18:00", "--time-zone"},
           {"11/06/2027 18:00Z", "--date-order"},
           {"27-06-13 18:00Z", "--date-order"},
           {"2027-06-11Z", "the start or the end"},
           {"2027-06-31 18:00Z", "no such date"},
           {"2027-06-11 13:00 PM Z", "no such date"},
           {"2027-06-11 18:00 CST", "expected a date"},
           {"46549.75", "expected a date"},
           {"2027061118", "expected a date"},
       }) {
    const Result<WallTime> time = parse_cell_time(text, {}, false);
    EXPECT_THAT(time ? "" : time.error().message, HasSubstr(message)) << text;
  }
  const TimeConventions paris{parse_time_zone("Europe/Paris").value()};
  EXPECT_EQ(parse_cell_time("2027-06-11 20:00", paris, false).value(), kKickOff);
  EXPECT_FALSE(parse_cell_time("2027-10-31 02:30", paris, false));
}

}  // namespace
}  // namespace feedrelay
