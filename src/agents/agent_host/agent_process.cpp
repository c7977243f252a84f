#include "agent_host/agent_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <boost/json/serialize.hpp>
#include <csignal>

#include "agent_host/address_watch.h"
#include "agent_host/agent_socket.h"
#include "agent_host/carrier_thread.h"
#include "agent_host/echo_socket.h"
#include "agent_host/knocker.h"
#include "agent_host/time_mark_file.h"
#include "agent_host/watched_file.h"
#include "base/error.h"
#include "base/log.h"
#include "base/priority.h"
#include "base/slew.h"
#include "format/document.h"
#include "format/fields.h"
#include "net/command_socket.h"
#include "net/connection.h"
#include "net/credentials_watcher.h"
#include "protocol/lone_messages.h"

namespace hollowmere::agent_host {
namespace {

constexpr Micros kComplainEvery = 10 * kSecond;
constexpr Micros kLongestRead = micros(timers::kSwitchMargin) / 4;  // a keep-alive may be waiting to be sent
constexpr std::size_t kQuickFrameBytes = 4 << 10;                   // of a controller; a longer one may be a table
constexpr Micros kLongestInjectedDelay = 10 * kSecond;  // all that a link carries meanwhile is kept in memory

// Agents on one machine then share timer interrupts, and find the kernel's code still in the cache.
void allow_late_timers() {
  constexpr unsigned long kSlackNs = 1'000'000;
  prctl(PR_SET_TIMERSLACK, kSlackNs);
}

std::vector<std::string> names_in(const format::Fields& fields, std::string_view key) {
  std::vector<std::string> names;
  if (const auto list = fields.find(key)) {
    for (const format::Field name : list->items()) names.emplace_back(name.text());
  }
  return names;
}

agent::Settings completed(const AgentOptions& options, const std::string& address, const TimeMarkFile& time_mark) {
  agent::Settings settings = options.settings;
  time_mark.load(settings);
  settings.address = address;
  settings.controllers = options.controllers.size();
  settings.boot = net::random_number();
  settings.relay_key = {net::random_number(), net::random_number()};
  // A cluster on loopback sends nothing to the addresses in its plant.
  settings.has_real_devices = !net::parse_address(net::address_in(address), 0).loopback();
  return settings;
}

void log_silence(const carrier::Silence& silence) {
  if (!silence.is_silent) return log(Level::info, "device_served_again", {{"device", silence.device}});
  log(Level::warning, "device_not_served",
      {{"device", silence.device}, {"cause", "no controller answers, and another agent may have taken it over"}});
}

class AgentProcess {
 public:
  AgentProcess(const AgentOptions& options, net::Credentials credentials)
      : options_(options),
        credentials_(std::move(credentials)),
        payloads_(loop_, {options.listen.host, options.payload_port}),
        socket_(loop_, options.listen, options.advertise, options.controllers, keys_, payloads_.port()),
        carrier_(loop_, payloads_, keys_, socket_.contact(), {net::random_number(), options.injects_jitter},
                 options.programs, options.data_dir),
        agent_(with_watched_devices(completed(options, socket_.contact(), time_mark_)), monotonic_now()) {
    if (!options.fault_socket.empty()) {
      faults_.emplace(loop_, options.fault_socket, [this](std::string_view line) { return obey(line); });
    }
  }

  // Returns whether another is to take its place.
  bool run() {
    loop_.stop_on_signals();
    log(Level::info, "agent_started", {{"address", socket_.address()}, {"nodes", options_.settings.nodes.size()}});
    while (!loop_.stopped()) {
      agent_.set_slew(slew_.read());
      // Taken before the socket is read: whatever was sent by this time is seen before anyone is accused.
      const Micros now = monotonic_now();
      const bool is_read = read_datagrams(now);
      echoes_.drain([&](const agent::Echo& echo) { agent_.on_echo(echo, now); });
      knocker_.drain(monotonic_now(), [&](const agent::Echo& echo) { agent_.on_knock_answered(echo); });
      hear_carrier(now);
      look_at_connections(now);
      agent::Output output = agent_.poll(now, !is_read);
      if (output.starts_afresh) {
        log(Level::warning, "agent_starts_afresh", {{"cause", output.rejected.value_or("")}});
        return true;
      }
      if (address_.has_moved(now)) {
        log(Level::warning, "agent_starts_afresh", {{"cause", "this machine has a new address"}});
        return true;
      }
      carry_out(std::move(output));
      socket_.wake_on_datagram(agent_.listens());
      const Micros due = is_read ? agent_.next_poll() : now;
      carrier_.expect_round(due);
      loop_.turn(due);
    }
    log(Level::info, "agent_stopped", counters());
    return false;
  }

 private:
  // An agent that may no longer send pings would take all of those devices for dead.
  agent::Settings with_watched_devices(agent::Settings settings) {
    if (!watched_.devices().empty() && echoes_.may_send()) settings.watched_devices = watched_.devices();
    return settings;
  }

  // False if some are still waiting.
  bool read_datagrams(Micros now) {
    return socket_.drain(now + kLongestRead, [&](std::string_view from, std::string_view bytes, Micros arrived) {
      agent_.on_datagram(from, bytes, now, slew_.unslewed(now - arrived));
    });
  }

  // A frame can hold tens of thousands of grants, so reading it takes turns with the chains' frames.
  void hear_controller(std::uint32_t controller, std::string_view frame) {
    address_.note_controller_heard();
    if (frame.size() > kQuickFrameBytes) carrier_.expect_round(kNever);
    agent_.set_slew(slew_.read());
    // It may be asked for its counts.
    hear_carrier(monotonic_now());
    Micros read_since = monotonic_now();
    agent_.on_controller(controller, frame, read_since, [&] {
      const Micros now = monotonic_now();
      if (now - read_since < kLongestRead) return;
      read_datagrams(now);
      socket_.send(agent_.poll_frames(now));
      read_since = monotonic_now();
    });
  }

  void hear_carrier(Micros now) {
    std::optional<CarrierThread::Report> report = carrier_.take_report();
    if (!report) return;
    agent_.on_carrier(*report, now);
    log_overload(*report, now);
    std::ranges::for_each(report->silences, log_silence);
    carried_ = {
        {.counters = report->counters}, report->parcels_unopened, report->parcels_unsent, report->packets_overflowed};
  }

  void log_overload(const CarrierThread::Report& report, Micros now) {
    for (const auto& [chain, is_shed] : report.sheddings) {
      if (is_shed) {
        log(Level::warning, "chain_shed",
            {{"chain", chain}, {"cause", "this agent has more real frames than it can carry"}});
      } else {
        log(Level::info, "chain_carried_again", {{"chain", chain}});
      }
    }
    if (report.packets_overflowed == carried_.packets_overflowed || now < overflow_logged_ + kComplainEvery) return;
    overflow_logged_ = now;
    log(Level::warning, "packets_overflowed",
        {{"count", report.packets_overflowed}, {"cause", "this agent has not read its real frames in time"}});
  }

  void look_at_connections(Micros now) {
    for (const net::ConnectionPtr& connection : connections_) {
      if (connection) connection->ask_again_if_overdue(now);
    }
    if (now < next_look_at_connections_) return;
    next_look_at_connections_ = now + micros(timers::kConnectionTimeout) / 5;
    for (std::uint32_t controller = 0; controller < connections_.size(); ++controller) {
      const net::ConnectionPtr& connection = connections_[controller];
      if (connection && connection->is_confirmed()) agent_.on_controller_confirmed(controller);
    }
  }

  void carry_out(agent::Output output) {
    carrier_.give(std::move(output.for_carrier));
    socket_.send(output.datagrams);
    echoes_.send(output.pings, monotonic_now());
    if (output.time_mark) time_mark_.save(*output.time_mark);
    watched_.save(std::move(output.watched_devices));
    knocker_.send(output.pings, monotonic_now());
    if (output.rejected) throw InputError("a controller rejects this agent: " + *output.rejected);
    for (const std::uint32_t controller : output.hang_up) std::exchange(connections_[controller], nullptr)->close();
    for (const std::uint32_t controller : output.connect) dial(controller);
    for (const auto& [controller, frame] : output.to_controllers)
      protocol::is_lone_beat(frame) ? connections_[controller]->ask(frame) : connections_[controller]->send(frame);
    for (const std::string& remark : output.remarks) log(Level::info, "agent", {{"message", remark}});
  }

  void dial(std::uint32_t controller) {
    net::Handlers handlers;
    handlers.on_frame = std::bind_front(&AgentProcess::hear_controller, this, controller);
    handlers.on_progress = [this, controller] { agent_.on_controller_progress(controller); };
    handlers.on_close = std::bind_front(&AgentProcess::on_close, this, controller);
    connections_[controller] = net::connect(loop_, options_.controllers[controller], net::Channel::agent, credentials_,
                                            net::Limits{}, std::move(handlers), agent_.rank_of(controller));
  }

  void on_close(std::uint32_t controller, const std::string& why) {
    const Micros now = monotonic_now();
    agent_.on_controller_closed(controller, now);
    if (now < quiet_until_) return;
    quiet_until_ = now + kComplainEvery;
    log(Level::warning, "no_connection", {{"controller", options_.controllers[controller].text()}, {"cause", why}});
  }

  std::string obey(std::string_view line) {
    const boost::json::value document = format::parse_json(line);
    const format::Fields fields(format::Field(document),
                                {"op", "nodes", "links", "offset_us", "loss", "delay_us", "if_crossed"});
    const format::Field op = fields.get("op");
    const auto kind =
        static_cast<agent::Fault::Kind>(op.one_of({"silence", "skew", "cut", "restore", "impair", "status"}));
    if (op.text() == "status") return status();
    agent::Fault fault{kind, names_in(fields, "nodes"), names_in(fields, "links")};
    if (kind == agent::Fault::Kind::skew) {
      fault.offset_us = fields.get("offset_us").integer(-format::kMaxTimeUs, format::kMaxTimeUs);
    }
    if (const auto loss = fields.find("loss")) fault.loss = loss->number(0, 1);
    if (const auto delay = fields.find("delay_us")) fault.delay_us = delay->integer(0, kLongestInjectedDelay);
    if (const auto if_crossed = fields.find("if_crossed")) fault.if_crossed = if_crossed->boolean();
    agent_.on_fault(fault, monotonic_now());
    return "ok";
  }

  [[nodiscard]] std::string status() {
    boost::json::object status = counters();
    const std::vector<GrantId> grants = agent_.grants();
    status["serving"] = agent_.serving();
    status["grants"] = boost::json::array(grants.begin(), grants.end());
    boost::json::array& links = status["links"].emplace_array();
    for (const auto& [id, link] : agent_.links(monotonic_now())) {
      constexpr std::array kStates{"up", "starting", "held", "degraded", "silent"};
      links.push_back({{"id", id},
                       {"state", kStates.at(static_cast<std::size_t>(link.state))},
                       {"loss", link.loss_ppm / 1e6},
                       {"delay_us", link.delay_us},
                       {"offset_us", link.offset_us}});
    }
    return boost::json::serialize(status);
  }

  [[nodiscard]] boost::json::object counters() const {
    const agent::Counters counters = agent_.counters();
    return {{"released", counters.released},
            {"hops_served", counters.hops_served},
            {"frames_switched", counters.frames_switched},
            {"datagrams_unopened", socket_.unopened()},
            {"datagrams_unsent", socket_.unsent()},
            {"datagrams_refused", counters.datagrams_refused},
            {"datagrams_missed", counters.datagrams_missed},
            {"messages_sent", carried_.counters.messages_sent},
            {"messages_switched", carried_.counters.messages_switched},
            {"messages_shed", carried_.counters.messages_shed},
            {"packets_overflowed", carried_.packets_overflowed},
            {"parcels_unopened", carried_.parcels_unopened},
            {"parcels_unsent", carried_.parcels_unsent},
            {"parcels_refused", carried_.counters.parcels_refused},
            {"worst_wake_us", carried_.counters.worst_wake_us},
            {"accusations", counters.silences},
            {"stalls", counters.stalls},
            {"tables", counters.tables},
            {"usual_stall_us", counters.usual_stall_us},
            {"worst_lag_us", counters.worst_lag_us}};
  }

  const AgentOptions& options_;
  net::Loop loop_;
  net::Credentials credentials_;
  net::KeyPair keys_;
  PayloadSocket payloads_;
  AgentSocket socket_;
  EchoSocket echoes_;
  Knocker knocker_;
  AddressWatch address_{socket_.address(), options_.advertise.value_or(options_.listen).host, options_.controllers};
  CarrierThread carrier_;
  CarrierThread::Report carried_;  // only its counters
  SlewMeter slew_;
  TimeMarkFile time_mark_{options_.data_dir};
  WatchedFile watched_{options_.data_dir};
  agent::Agent agent_;
  std::optional<net::CommandSocket> faults_;
  std::vector<net::ConnectionPtr> connections_{options_.controllers.size()};
  Micros next_look_at_connections_ = 0;
  Micros quiet_until_ = 0;
  Micros overflow_logged_ = -kNever;
};

}  // namespace

void run_agent(const AgentOptions& options) {
  net::Credentials credentials(options.credentials);
  credentials.require_safe(options.listen);
  for (const net::Address& controller : options.controllers) credentials.require_safe(controller);
  // Operators and logrotate send it out of habit, and systemd would not restart an agent that it had ended.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a log that has reached the limit on a file's size must not stop the frames
  std::optional<net::CredentialsWatcher> watcher;
  if (credentials.tls()) watcher.emplace([credentials] { return credentials.reload(); });
  ask_for_short_slices(300);  // on a busy machine that keeps keep-alives on time
  allow_late_timers();
  while (AgentProcess(options, credentials).run()) {
  }
}

}  // namespace hollowmere::agent_host
