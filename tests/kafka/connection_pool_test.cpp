#include "connectors/kafka/client/connection_pool.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

namespace lockstep {
namespace {

TEST(BrokerSessionDeathTest, IsUsableOnlyInTheProcessThatConnected) {
  const int listener = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  ASSERT_GE(listener, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(::bind(listener, reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(::listen(listener, 1), 0);
  ASSERT_EQ(::getsockname(listener, reinterpret_cast<sockaddr*>(&address), &address_size), 0);

  const BrokerSession session({"127.0.0.1", ntohs(address.sin_port)}, std::chrono::seconds(60), -1);
  EXPECT_EXIT(::_exit(session.IsUsable() ? 1 : 0), testing::ExitedWithCode(0), "");
  EXPECT_TRUE(session.IsUsable());
  ::close(listener);
}

}  // namespace
}  // namespace lockstep
