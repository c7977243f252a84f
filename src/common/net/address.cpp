#include "net/address.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <algorithm>
#include <boost/asio/ip/address.hpp>

#include "base/error.h"

namespace hollowmere::net {
namespace {

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= 253 && std::ranges::all_of(host, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  });
}

}  // namespace

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Address::loopback() const {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : ip.is_loopback();
}

Address parse_address(std::string_view text, std::uint16_t default_port) {
  const auto wrong = [&](std::string_view cause) {
    return InputError(fmt::format("{:?} is not an address such as host:{}: {}", text, default_port, cause));
  };
  Address address{.port = default_port};
  std::string_view rest;
  if (text.starts_with('[')) {
    const std::size_t end = text.find(']');
    if (end == std::string_view::npos) throw wrong("its bracket is not closed");
    address.host = text.substr(1, end - 1);
    rest = text.substr(end + 1);
    boost::system::error_code error;
    boost::asio::ip::make_address_v6(address.host, error);
    if (error) throw wrong("only an IPv6 address goes in brackets");
  } else {
    if (std::ranges::count(text, ':') > 1) throw wrong("an IPv6 address goes in brackets");
    address.host = text.substr(0, text.find(':'));
    rest = text.substr(address.host.size());
    if (!is_host_name(address.host)) throw wrong("a host has only letters, digits, dots and hyphens");
  }
  if (rest.empty()) return address;
  std::uint32_t port = 0;
  if (rest[0] != ':' || !absl::SimpleAtoi(std::string(rest.substr(1)), &port) || port > 65535) {
    throw wrong("the port must be a number up to 65535");
  }
  address.port = static_cast<std::uint16_t>(port);
  return address;
}

std::vector<Address> parse_addresses(std::string_view text, std::uint16_t default_port) {
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  std::vector<Address> addresses;
  for (const std::string& item : items) {
    Address address = parse_address(item, default_port);
    if (std::ranges::count(addresses, address) > 0) throw InputError(address.text() + " is listed twice");
    addresses.push_back(std::move(address));
  }
  return addresses;
}

std::string without_zone(const std::string& host) { return host.substr(0, host.find('%')); }

}  // namespace hollowmere::net
