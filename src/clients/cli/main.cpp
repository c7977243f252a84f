#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <csignal>
#include <iostream>
#include <span>

#include "base/error.h"
#include "cli/command.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "client/interrupt.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

// In the order in which a newcomer needs them.
constexpr std::array<std::string_view, 6> kGroups{"On this machine", "Chains",  "Plant",
                                                  "Controllers",     "Offline", "Real machines"};

// To CLI11 "[a,b]" is a list and "++", "%%" and "{}" are marks, but an id may look like that. None has this character.
constexpr char kShield = '\x01';

void declare(CLI::App& app, const Command& command) {
  CLI::App* sub = app.add_subcommand(command.name, command.summary)->group(command.group);
  for (const Option& option : command.options) {
    if (option.kind == Option::flag) {
      sub->add_flag(option.names)->description(option.help)->disable_flag_override();
      continue;
    }
    const std::string fallback = option.fallback.empty() ? "" : " [default: " + option.fallback + "]";
    CLI::Option* added = sub->add_option(option.names)->description(option.help + fallback);
    added->required(option.kind == Option::required)->type_name(option.names.starts_with('-') ? "VALUE" : "");
    if (option.kind == Option::list) added->expected(1, -1)->allow_extra_args()->take_all();
  }
  sub->add_option("-o,--output")
      ->description("Print for a person, or JSON")
      ->check(CLI::IsMember({"text", "json"}).description(""))
      ->type_name("text|json");
}

// As from a shell's variable that is not set. The option after it would be dropped. After `=` any value is meant.
void require_a_value(const CLI::App& sub, const std::string& name, const std::string& value, std::span<char*> words) {
  const bool is_a_word = value.starts_with("--") && std::ranges::count(words, value) > 0 &&
                         std::ranges::count(words, name + "=" + value) == 0;
  if (name.starts_with('-') && is_a_word && sub.get_option_no_throw(value) != nullptr)
    throw InputError(fmt::format("{} needs a value, and is followed by the option {}", name, value));
}

Arguments collect(const CLI::App& sub, const Command& command, std::span<char*> words) {
  std::map<std::string, std::vector<std::string>> values{{"--output", sub.get_option("--output")->results()}};
  for (const Option& option : command.options) {
    const std::string name = option.names.substr(option.names.rfind(',') + 1);
    std::vector<std::string>& given = values[name] = sub.get_option(name)->results();
    for (const std::string& value : given) require_a_value(sub, name, value, words);
    for (std::string& value : given) value.erase(0, value.starts_with(kShield) ? 1 : 0);
    if (given.empty() && !option.fallback.empty()) given = {option.fallback};
  }
  return Arguments(std::move(values));
}

// Last first, as CLI11 wants them.
std::vector<std::string> words_of(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  if (words.empty() || words.front() == "help") {
    words.emplace_back("--help");
    if (words.size() > 1) words.erase(words.begin());
  }
  if (!words.front().starts_with('-') && std::ranges::count(commands(), words.front(), &Command::name) == 0) {
    throw InputError(
        fmt::format("there is no command {}; `hollowmere --help` lists them", format::quote(words.front())));
  }
  for (std::string& word : words) word.insert(0, word.find_first_of("[+%{") == 0 ? 1 : 0, kShield);
  return {words.rbegin(), words.rend()};
}

int run(int argc, char** argv) {
  CLI::App app("Guaranteed end-to-end deadlines for factory chains", "hollowmere");
  app.set_version_flag("--version", "hollowmere " HOLLOWMERE_VERSION);
  app.require_subcommand(1);
  std::ranges::sort(commands(), {}, [](const Command& command) {
    return std::pair(std::ranges::find(kGroups, command.group), std::string_view(command.name));
  });
  for (const Command& command : commands()) declare(app, command);
  try {
    app.parse(words_of(argc, argv));
  } catch (const CLI::Success& success) {
    app.exit(success);
    return argc == 1 ? kBadInput : kOk;
  } catch (const CLI::ParseError& error) {
    const auto chosen = app.get_subcommands();
    if (chosen.empty()) throw InputError("the command comes first, then its options; `hollowmere --help` lists them");
    throw InputError(fmt::format("{}; see `hollowmere {} --help`", error.what(), chosen.front()->get_name()));
  }
  const CLI::App& sub = *app.get_subcommands().front();
  const Command& command = *std::ranges::find(commands(), sub.get_name(), &Command::name);
  const Arguments arguments = collect(sub, command, {argv, argv + argc});
  try {
    return command.run(arguments);
  } catch (const client::ApiError& error) {
    return report_error(error, arguments.json());
  }
}

}  // namespace
}  // namespace hollowmere::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return hollowmere::cli::run(argc, argv);
  } catch (const hollowmere::InputError& error) {
    hollowmere::cli::complain(error.what());
    return hollowmere::cli::has_changed_something() ? hollowmere::cli::kFailed : hollowmere::cli::kBadInput;
  } catch (const hollowmere::client::Interrupted&) {
    return 128 + SIGINT;
  } catch (const std::exception& error) {
    hollowmere::cli::complain(error.what());
    return hollowmere::cli::kFailed;
  }
}
