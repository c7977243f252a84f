#include "base/error.h"
#include "cli/command.h"
#include "cli/terminal.h"

namespace hollowmere::cli {
namespace {

std::string options_of(const Command& command) {
  std::string words = "--help --output";
  for (const Option& option : command.options) {
    if (option.names.starts_with('-')) words += " " + option.names.substr(option.names.rfind(',') + 1);
  }
  return words;
}

// The body of a shell function that sets `choices` from `command`, `word` and `previous`. Both shells can run it.
void print_choices() {
  std::vector<std::string> names;
  for (const Command& command : commands()) names.push_back(command.name);
  say(R"(  case "$command $previous $word" in)");
  say(R"(    " "*) choices="{} --help --version" ;;)", fmt::join(names, " "));
  say(R"(    *" -o "* | *" --output "*) choices="text json" ;;)");
  say(R"(    "completion completion "*) choices="bash zsh" ;;)");
  for (const Command& command : commands()) {
    say(R"(    "{} "*" -"*) choices="{}" ;;)", command.name, options_of(command));
  }
  say("  esac");
}

void print_bash() {
  say("_hollowmere() {{");
  say("  local command= word=$2 previous=$3 choices=");
  say("  ((COMP_CWORD > 1)) && command=${{COMP_WORDS[1]}}");
  print_choices();
  say(R"(  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$word"))");
  say("}}");
  say("complete -o default -F _hollowmere hollowmere");
}

void print_zsh() {
  say("#compdef hollowmere");
  say("_hollowmere() {{");
  say("  local command= word=$PREFIX previous=$words[CURRENT-1] choices=");
  say("  ((CURRENT > 2)) && command=$words[2]");
  print_choices();
  say("  if [[ -n $choices ]]; then compadd -- ${{=choices}}; else _files; fi");
  say("}}");
  say(R"(if [[ $funcstack[1] == _hollowmere ]]; then _hollowmere "$@"; else compdef _hollowmere hollowmere; fi)");
}

int completion(const Arguments& arguments) {
  const std::string shell = arguments.text("SHELL");
  if (shell != "bash" && shell != "zsh") throw InputError("SHELL must be bash or zsh");
  shell == "bash" ? print_bash() : print_zsh();
  return kOk;
}

const Registration kCompletion({"Offline",
                                "completion",
                                "Print a shell's completion script; use it with: source <(hollowmere completion bash)",
                                {{"SHELL", "bash or zsh", Option::required}},
                                completion});

}  // namespace
}  // namespace hollowmere::cli
