#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "node/client_config.h"
#include "node/server_config.h"
#include "node/settings.h"
#include "node/topology_file.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  ~ConfigTest() override { unlink(path_.c_str()); }

  const std::string& WriteFile(std::string_view text) {
    EXPECT_TRUE(WriteLocalFile(path_, text, 0600).ok());
    return path_;
  }

  static ServerConfig CreateServerConfig() {
    ServerConfig config{.tls = {"ca.pem", "/etc/rowan/certificate.pem", "key.pem"}, .data_directory = "data"};
    config.node.cluster_id = ClusterId(0xfedcba9876543210);
    config.node.self = {NodeId(7), "meta-0", NodeKind::kMeta, "[::1]:7000", "rack \"1\"\\\n", 2};
    config.node.catalog_members = {{NodeId(7), "[::1]:7000"}, {NodeId(8), "host:7001"}};
    config.node.meta.catalog.initial_nodes = {config.node.self};
    return config;
  }

  const std::string directory_ = MakeAbsolutePath(testing::TempDir());
  const std::string path_ = fmt::format("{}/rowan-config-{}.toml", directory_, getpid());
};

TEST_F(ConfigTest, ServerConfigSurvivesARoundTripWithCrlfAndByteOrderMark) {
  const ServerConfig expected = CreateServerConfig();
  const std::string text = FormatServerConfig(expected, *ParseSettings({"store.capacity=10g", "log_level=debug"}));
  for (const std::string& variant : {text, "\xef\xbb\xbf" + absl::StrReplaceAll(text, {{"\n", "\r\n\r\n"}})}) {
    const Result<ServerConfig> actual = LoadServerConfig(WriteFile(variant));
    ASSERT_TRUE(actual.ok()) << actual.status().message;
    EXPECT_EQ(actual->node.cluster_id, expected.node.cluster_id);
    EXPECT_EQ(EncodeToString(actual->node.self), EncodeToString(expected.node.self));
    EXPECT_EQ(EncodeToString(actual->node.meta.catalog.initial_nodes),
              EncodeToString(expected.node.meta.catalog.initial_nodes));
    EXPECT_EQ(actual->node.catalog_members, expected.node.catalog_members);
    EXPECT_EQ(actual->node.store.capacity_bytes, 10 * kGiB);
    EXPECT_EQ(actual->log_level, LogLevel::kDebug);
    EXPECT_EQ(actual->data_directory, directory_ + "/data");
    EXPECT_EQ(actual->tls.certificate, "/etc/rowan/certificate.pem");
  }
}

TEST_F(ConfigTest, ErrorsNameTheLineAndTheKey) {
  const std::string text = FormatServerConfig(CreateServerConfig(), {});
  const auto load_with = [&](const char* original, const char* replacement) {
    return LoadServerConfig(WriteFile(absl::StrReplaceAll(text, {{original, replacement}}))).status().message;
  };
  EXPECT_THAT(load_with("\nname =", "\nnmae ="), HasSubstr("line 3: unknown key \"nmae\""));
  EXPECT_THAT(load_with("\nid = 7", "\nid = \"7\""), HasSubstr("line 2: id must be an integer"));
  EXPECT_THAT(load_with("\nid = 7", "\nid = -7"), HasSubstr("line 2: id must be an integer"));
  EXPECT_THAT(load_with("\nid = 7", "\nid 7"), HasSubstr("line 2: "));
  EXPECT_THAT(load_with("\nid = 7", ""), HasSubstr("missing key \"id\""));
  EXPECT_THAT(load_with("\nrole = \"meta\"", "\nrole = \"cache\""), HasSubstr("line 4: role: unknown role \"cache\""));
  EXPECT_THAT(load_with("host:7001", "host:70001"), HasSubstr("line 11: address: invalid address \"host:70001\""));
  EXPECT_THAT(load_with("id = 8,", "id = 8, port = 1,"), HasSubstr("line 11: unknown key \"port\""));
  EXPECT_THAT(load_with("[settings]", "[settings]\nstore.size = 1"), HasSubstr("unknown key \"settings.store.size\""));
  EXPECT_THAT(load_with("[settings]", "[settings]\ncache_size = true"), HasSubstr("cache_size must be a number"));
}

TEST_F(ConfigTest, CachesShrinkWithTheNodesShareOfTheMachine) {
  const auto get_cache_bytes = [&](const std::string& setting) {
    const std::string text = FormatServerConfig(CreateServerConfig(), *ParseSettings({setting}));
    const GatewayOptions options = LoadServerConfig(WriteFile(text))->node.gateway;
    return options.map_cache_bytes + options.payload.cache_bytes;
  };
  EXPECT_EQ(get_cache_bytes("machine_node_count=1") / 4, get_cache_bytes("machine_node_count=4"));
  EXPECT_EQ(get_cache_bytes("cache_size=40M"), 40 * kMiB);
}

TEST_F(ConfigTest, DeeplyDottedKeyIsRefused) {
  for (const char* part : {"a.", "\"a,\" . ", "'='."}) {
    std::string key;
    for (int index = 0; index < 200'000; ++index) key += part;
    for (const std::string& line : {key + "a = 1", "[" + key + "a]"}) {
      EXPECT_THAT(LoadServerConfig(WriteFile("\n" + line)).status().message,
                  HasSubstr("line 2: a key has more than 16 parts"));
    }
  }
  const std::string dots(100, '.');
  const std::string text = FormatServerConfig(CreateServerConfig(), {});
  EXPECT_TRUE(LoadServerConfig(WriteFile(fmt::format("# {0}\npid_file = \"{0}\"\n{1}", dots, text))).ok());
}

TEST_F(ConfigTest, WrongSettingsAreRefused) {
  for (const char* assignment :
       {"store.capacity", "store.capacity=much", "colour=red", "=1", "meta.election_timeout=0"}) {
    EXPECT_THAT(ParseSettings({assignment}).status().message, HasSubstr(assignment));
  }
}

TEST_F(ConfigTest, ClientConfigSurvivesARoundTrip) {
  const ClientConfig expected{.cluster_id = ClusterId(5),
                              .gateways = {{"gateway-0", "a:1"}, {"gateway-1", "b:1"}},
                              .tls = {"/ca", "/certificate", "/key"},
                              .catalog = {{"meta-0", "c:1"}},
                              .ca_private_key = "/ca key"};
  EXPECT_EQ(EncodeToString(*LoadClientConfig(WriteFile(FormatClientConfig(expected)))), EncodeToString(expected));
}

TEST_F(ConfigTest, TopologyFileDerivesFailureDomainsAndMergesSettings) {
  const Result<std::vector<PlannedNode>> nodes = LoadTopologyFile(WriteFile(R"(
    nodes = [
      { name = "a", role = "store", address = "one:1", settings.store.capacity = "2G" },
      { name = "b", role = "store", address = "one:2", failure_domain = "rack" },
    ]
    [settings.store]
    capacity = "1G"
  )"));
  ASSERT_TRUE(nodes.ok()) << nodes.status().message;
  EXPECT_EQ(nodes->at(0).info.failure_domain, "one");
  EXPECT_EQ(nodes->at(1).info.failure_domain, "rack");
  EXPECT_EQ(nodes->at(0).settings, (Settings{{"machine_node_count", "2"}, {"store.capacity", "\"2G\""}}));
  EXPECT_EQ(nodes->at(1).settings.at("store.capacity"), "\"1G\"");
}

TEST_F(ConfigTest, EndlessFileIsRefused) { EXPECT_EQ(LoadClientConfig("/dev/zero").code(), ErrorCode::kTooLarge); }

}  // namespace
}  // namespace rowan
