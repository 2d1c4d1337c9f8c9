#include "meta/server/witness_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace rowan {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::SizeIs;

// The members are in the failure domains a, b and c.
class WitnessChoiceTest : public testing::Test {
 protected:
  WitnessChoiceTest() {
    for (const char* domain : {"a", "b", "c"}) group_.members.push_back({AddNode(NodeKind::kMeta, domain).id});
  }

  NodeInfo& AddNode(NodeKind kind, const std::string& domain) {
    const NodeId id(topology_.nodes.size() + 1);
    return topology_.nodes[id] = {.id = id, .name = fmt::format("node-{}", id), .kind = kind, .failure_domain = domain};
  }
  // One for each letter.
  void AddStores(std::string_view domains) {
    for (const char domain : domains) AddNode(NodeKind::kStore, {domain});
  }
  std::string ChooseDomains() {
    std::string domains;
    for (const GroupMember& store : ChooseWitnesses(topology_, group_)) {
      domains += topology_.nodes.at(store.node).failure_domain;
    }
    std::ranges::sort(domains);
    return domains;
  }

  Topology topology_{.feature_version = kFeatureVersion5};
  GroupInfo group_{.id = GroupId(2)};
};

TEST_F(WitnessChoiceTest, ChoosesNoneBeforeTheUpgrade) {
  AddStores("abc");
  topology_.feature_version = kFeatureVersion4;
  EXPECT_THAT(ChooseDomains(), IsEmpty());
}

TEST_F(WitnessChoiceTest, ChoosesAnOddNumberOfFailureDomainsAndAvoidsThoseOfTheMembers) {
  EXPECT_THAT(ChooseDomains(), IsEmpty());
  AddStores("aab");
  EXPECT_THAT(ChooseDomains(), SizeIs(1));
  AddStores("c");
  EXPECT_EQ(ChooseDomains(), "abc");
  AddStores("d");
  EXPECT_THAT(ChooseDomains(), testing::AllOf(SizeIs(3), Contains('d')));
  AddStores("e");
  EXPECT_EQ(ChooseDomains(), "abcde");
  AddStores("ff");
  EXPECT_EQ(ChooseDomains(), "def");
  AddStores("gh");
  EXPECT_EQ(ChooseDomains(), "defgh");
}

TEST_F(WitnessChoiceTest, KeepsStoresThatAreDownOrDrainingOnlyToHaveThree) {
  AddStores("d");
  AddNode(NodeKind::kStore, "e").is_live = false;
  AddNode(NodeKind::kStore, "f").state = NodeState::kDraining;
  AddNode(NodeKind::kStore, "g").state = NodeState::kRemoved;
  EXPECT_EQ(ChooseDomains(), "def");
  AddStores("a");
  EXPECT_EQ(ChooseDomains(), "adf");
  AddStores("b");
  EXPECT_EQ(ChooseDomains(), "abd");
}

TEST_F(WitnessChoiceTest, SpreadsGroupsOverTheStores) {
  AddStores("defghijklm");
  std::set<char> used_domains;
  for (uint64_t id = 1; id <= 16; ++id) {
    group_.id = GroupId(id);
    for (const char domain : ChooseDomains()) used_domains.insert(domain);
  }
  EXPECT_THAT(used_domains, SizeIs(10));
}

}  // namespace
}  // namespace rowan
