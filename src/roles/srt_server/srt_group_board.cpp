#include "roles/srt_server/srt_group_board.h"

#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

// Beyond this, the member that has been silent for the longest time is forgotten.
constexpr size_t kMaxRemoteMemberCount = 16;

}  // namespace

std::vector<SrtGroupBoard::Member> SrtGroupBoard::exchange_state(Instant now, const Block& key, const Buffer& secret,
                                                                 const SrtMemberState& state) {
  const std::lock_guard lock(mutex_);
  Group& group = groups_[key];
  group.secret = secret;
  store_member(group, {state, now, true});
  std::vector<Member> others = group.members;
  std::erase_if(others, [&](const Member& member) { return member.state.member_id == state.member_id; });
  return others;
}

void SrtGroupBoard::remove_member(const Block& key, uint64_t member_id) {
  const std::lock_guard lock(mutex_);
  const auto group = groups_.find(key);
  if (group == groups_.end()) return;
  for (Member& member : group->second.members) member.is_local &= member.state.member_id != member_id;
  if (std::ranges::none_of(group->second.members, &Member::is_local)) groups_.erase(group);
}

// The key, the state, and a tag over both.
void SrtGroupBoard::send_state(Network& network, const Route& route, const Block& key, const Buffer& secret,
                               const SrtMemberState& state) {
  Buffer message = encode_message(state);
  message.insert(message.begin(), key.begin(), key.end());
  const Buffer tag = compute_hmac(secret, message);
  message.insert(message.end(), tag.begin(), tag.begin() + kTagBytes);
  SrtPacket{.type_word = kMessageType, .body = message}.send(network, route);
}

void SrtGroupBoard::receive_state(Instant arrival_time, Bytes message) {
  if (message.size() < sizeof(Block) + kTagBytes) return;
  const Bytes content = message.first(message.size() - kTagBytes);
  const std::lock_guard lock(mutex_);
  const auto group = groups_.find(load_integer<Block>(message.data()));
  if (group == groups_.end() || !is_equal_block(load_integer<Block>(compute_hmac(group->second.secret, content).data()),
                                                &message[content.size()]))
    return;
  std::optional<SrtMemberState> state = decode_message<SrtMemberState>(content.subspan(sizeof(Block)));
  if (state) store_member(group->second, {std::move(*state), arrival_time});
}

void SrtGroupBoard::store_member(Group& group, Member member) {
  std::vector<Member>& members = group.members;
  const auto known =
      std::ranges::find(members, member.state.member_id, [](const Member& other) { return other.state.member_id; });
  if (known != members.end()) {
    if (!member.is_local && member.state.version <= known->state.version) return;
    *known = std::move(member);
    return;
  }
  members.push_back(std::move(member));
  if (static_cast<size_t>(std::ranges::count(members, false, &Member::is_local)) > kMaxRemoteMemberCount)
    members.erase(std::ranges::min_element(members, {},
                                           [](const Member& other) { return std::pair(other.is_local, other.time); }));
}

}  // namespace feedrelay
