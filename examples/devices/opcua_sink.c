/* A sink that writes each period's or part's result to a PLC's OPC UA server, with open62541. docs/devices.md is the
 * guide.
 *
 * It ends when it cannot write, so that no result counts as delivered which the PLC never got. systemd starts it again.
 * A PLC with several hosts has a copy on each. They know of each other by the PLC's counter, and by the lease that
 * the agent gives with each result.
 */
#include <getopt.h>
#include <hollowmere.h>
#include <signal.h>
#include <sys/param.h>

#include "opcua_plc.h"

static const char usage[] =
    "Usage: hollowmere-opcua-sink --node DEVICE --chain ID --server URL --cause VARIABLE --counter VARIABLE "
    "[OPTION]...\n"
    "Writes each result of a chain to an OPC UA server. A VARIABLE is a node id, such as 'ns=3;s=Reject'.\n\n"
    "  --node DEVICE        The PLC's id in the plant\n"
    "  --chain ID           The chain\n"
    "  --server URL         Such as opc.tcp://plc-1:4840\n"
    "  --value VARIABLE     Takes the next bytes of the result, as many as its type has; may be repeated\n"
    "  --cause VARIABLE     An integer: 0 with a result, and otherwise why there is none\n"
    "  --counter VARIABLE   An integer that goes up by one with each write\n"
    "  --tag VARIABLE       For a chain with a trigger: an integer, a String or a ByteString for each part's tag\n"
    "  --certificate FILE   Sign and encrypt, with this certificate of the sink's own. Needs --key and --trust\n"
    "  --key FILE           Its private key\n"
    "  --trust FILE         The server's certificate\n"
    "  --uri URI            The one in the sink's certificate [default: urn:hollowmere:opcua-sink]\n"
    "  --user NAME          Log in, with the password in $OPCUA_PASSWORD. Needs --certificate\n";

enum { SILENT_AFTER_PERIODS = 3, LEAST_SILENCE_MS = 100 };
/* The deadline ends when the sink has a result. Writing it may then take a period, and no more than this. */
enum { LONGEST_WRITING_US = 100000 };
/* A word stays in the PLC for half a period after its count, or this long, so that the PLC can act on it. */
enum { LONGEST_HOLD_US = 50000 };
/* After a request that has taken longer, what the sink knows of the counter is too old to act on. */
enum { SLOW_REQUEST_US = 50000 };
/* A copy that gets the chain takes so long to begin, beside its requests. No later host begins sooner than that. */
enum { TAKEOVER_US = 200000, MARGIN_US = 10000 };
/* A copy that is about to take over first leaves this cause, with no count, for a former copy that has stalled. */
static const enum hm_cause claim = HM_NO_GRANT;
/* Results pile up while a copy takes over. It waits no longer than it can make up in so many periods. */
enum { CATCH_UP_PERIODS = 20 };
/* Between parts, the agent says about so often how the path does. */
enum { PATH_WORDS_EVERY_US = 250000 };
enum { MOST_READS = 3, MOST_TRIES = 5 };

/* What the PLC is told with one move of its counter. */
struct word {
  enum hm_cause cause;
  uint32_t periods;             /* that it stands for, and adds to the counter */
  const struct hm_turn* result; /* with which the agent has given it, or NULL for a word of the sink's own */
  const struct hm_turn* part;   /* whose tag it has, or NULL */
};

struct writer {
  struct plc plc;
  const struct hm_program* sink;
  uint64_t counter;   /* as last read or written */
  int64_t read_us;    /* when the last read was sent */
  int64_t request_us; /* what a request for one variable usually takes */
  int64_t verdict_us; /* the same for the one with all values */
  int64_t held_until_us;
  int64_t in_step_us;       /* when this copy last had no result waiting, or knew that no other was about to write */
  enum hm_cause held_cause; /* of this copy's word in the PLC; HM_OK also for another copy's */
  int64_t last_instance, period_us; /* of the last result; the period is 0 before the first */
  uint32_t untold;                  /* periods since this copy last got the chain, of which the PLC has not heard */
  enum hm_cause path_cause;         /* that the PLC has of a triggered chain's path since the last part, or HM_OK */
  int is_spare;                     /* another copy has moved the counter since this one did */
  int64_t other_seen_us;            /* when this copy last saw that */
  int64_t successor_seen_us;        /* the same, if the other copy may have had later results than this one */
  int64_t takes_over_until_us;      /* until then, the other copy is the one that had the chain before */
};

static volatile sig_atomic_t is_stopping;

static void stop(int signal_number) { is_stopping = signal_number; }

/* A fault that comes with every result would flood the log. */
static void complain(const char* words) {
  static int64_t quiet_until_us;
  if (hm_now_us() < quiet_until_us) return;
  quiet_until_us = hm_now_us() + 10000000;
  fprintf(stderr, "hollowmere-opcua-sink: %s\n", words);
}

static struct options read_options(int count, char** arguments) {
  struct options options = {.uri = "urn:hollowmere:opcua-sink"};
  const char *cause = NULL, *counter = NULL, *tag = NULL;
  const char** texts[] = {&options.node, &options.chain, &options.server, &cause,        &counter, &options.certificate,
                          &options.key,  &options.trust, &options.uri,    &options.user, &tag};
  static const struct option known[] = {{"node", 1, NULL, 0},    {"chain", 1, NULL, 0},
                                        {"server", 1, NULL, 0},  {"cause", 1, NULL, 0},
                                        {"counter", 1, NULL, 0}, {"certificate", 1, NULL, 0},
                                        {"key", 1, NULL, 0},     {"trust", 1, NULL, 0},
                                        {"uri", 1, NULL, 0},     {"user", 1, NULL, 0},
                                        {"tag", 1, NULL, 0},     {"value", 1, NULL, 'v'},
                                        {"help", 0, NULL, 'h'},  {0}};
  for (int letter, index; (letter = getopt_long(count, arguments, "h", known, &index)) != -1;) {
    if (letter == 0) *texts[index] = optarg;
    if (letter == 'v' && options.values == MOST_VALUES) quit(BAD_INPUT, "at most %d values fit", MOST_VALUES);
    if (letter == 'v') options.variables[options.values++] = optarg;
    if (letter == 'h') exit(fputs(usage, stdout) < 0);
    if (letter == '?') quit(BAD_INPUT, "see --help");
  }
  if (optind < count) quit(BAD_INPUT, "%s is no option; see --help", arguments[optind]);
  if (!options.node || !options.chain || !options.server || !cause || !counter)
    quit(BAD_INPUT, "give --node, --chain, --server, --cause and --counter");
  if (!options.certificate != !options.key || !options.certificate != !options.trust)
    quit(BAD_INPUT, "give --certificate, --key and --trust together");
  if (options.user && (!options.certificate || !getenv("OPCUA_PASSWORD")))
    quit(BAD_INPUT, "--user needs $OPCUA_PASSWORD, and --certificate so that nobody can read that");
  if (tag && options.values == MOST_VALUES) quit(BAD_INPUT, "at most %d values fit beside a tag", MOST_VALUES - 1);
  if (tag) {
    memmove(options.variables + 1, options.variables, options.values++ * sizeof *options.variables);
    options.variables[options.first_value++] = tag;
  }
  options.variables[options.values] = cause;
  options.variables[options.values + 1] = counter;
  return options;
}

static void sleep_until(int64_t at_us) {
  for (int64_t left_us; (left_us = at_us - hm_now_us()) > 0;) usleep((useconds_t)left_us);
}

static int64_t late_from(const struct hm_turn* result) {
  return result->finish_by_us + MIN(result->period_us, LONGEST_WRITING_US);
}

/* An estimate rises slowly, so that a few slow requests shorten no hold. */
static void note_time(int64_t* usual_us, int64_t sent_us) {
  *usual_us = MIN(hm_now_us() - sent_us, *usual_us * 5 / 4 + 500);
}

/* What a word's values and its count usually take together. */
static int64_t writing_us(const struct writer* writer) {
  return MAX(writer->verdict_us, writer->request_us) + writer->request_us;
}

/* A slow server gets a shorter hold, or the sink would fall ever further behind. */
static int64_t hold_us(const struct writer* writer) {
  const int64_t period_us = writer->period_us ? writer->period_us : 2 * LONGEST_HOLD_US;
  return MIN(MIN(period_us / 2, LONGEST_HOLD_US), period_us * 4 / 5 - writing_us(writer));
}

static void begin_hold(struct writer* writer, enum hm_cause cause) {
  writer->held_until_us = hm_now_us() + hold_us(writer);
  writer->held_cause = cause;
}

/* The agent says `lost` only after a deadline, and a copy that has no agent says it for no result at all. So that word
 * never overtakes a result that is still in date. An idle spare has no result to lose, and saves that request. */
static void note_other_copy(struct writer* writer, int has_result) {
  const int64_t now_us = writer->other_seen_us = hm_now_us();
  begin_hold(writer, HM_OK);
  const int is_idle_spare = writer->is_spare && !has_result;
  if (now_us > writer->takes_over_until_us && (is_idle_spare || read_integer(&writer->plc, CAUSE) != HM_LOST))
    writer->successor_seen_us = now_us;
  writer->is_spare = 1;
}

/* Returns whether the counter has changed. Only a count that goes on is another copy's work: a PLC that restarts takes
 * it back. */
static int read_counter(struct writer* writer, const struct hm_turn* result_in_hand) {
  const uint64_t before = writer->counter, mask = writer->plc.counter_mask;
  for (int reads = 0, is_fresh = 0; !is_fresh && reads < MOST_READS; ++reads) {
    writer->read_us = hm_now_us();
    const uint64_t count = read_integer(&writer->plc, COUNTER), steps = (count - writer->counter) & mask;
    is_fresh = hm_now_us() - writer->read_us <= SLOW_REQUEST_US + writer->request_us;
    writer->counter = count;
    if (steps != 0 && steps <= mask / 2 && count != 0) note_other_copy(writer, result_in_hand != NULL);
  }
  return writer->counter != before;
}

/* The one rule for who may write: no word follows another copy's word that may be newer. */
static int may_write(const struct writer* writer, const struct word* word) {
  const struct hm_turn* result = word->result;
  if (!writer->is_spare) return 1;
  if (!result) return 0;
  const int is_in_date = hm_now_us() <= result->finish_by_us + result->period_us;
  return result->release_us > (is_in_date ? writer->successor_seen_us : writer->other_seen_us);
}

/* Waits until the PLC has had its time for the last word, whoever wrote it, and returns whether this one may follow. A
 * cause may follow the same cause at once, since the PLC reads the same from both, unless they have tags. */
static int await_plc(struct writer* writer, const struct word* word) {
  for (;;) {
    const int must_hold = word->cause == HM_OK || word->cause != writer->held_cause || writer->plc.options->first_value;
    if (must_hold) sleep_until(writer->held_until_us - writer->request_us);
    const int has_changed = read_counter(writer, word->result);
    if (!may_write(writer, word) || (has_changed && !word->result)) return 0;
    if (has_changed) continue;
    if (must_hold) sleep_until(writer->held_until_us);
    return 1;
  }
}

/* An agent that has given this copy's place to a spare has hung up. */
static int is_vouched_for(const struct writer* writer, const struct word* word) {
  return word->result && word->result->lease_us && hm_may_act(word->result) &&
         poll(&(struct pollfd){writer->sink->socket, 0, 0}, 1, 0) == 0;
}

/* Another copy may have got the chain while this one stalled, and may not have moved the counter yet. It has then left
 * its claim, or has replaced that by its values, whose count comes next. Returns whether either shows. The look takes
 * time that the sink must make up, so it is left out while the agent vouches that there is no such copy. */
static int meets_other_copy(struct writer* writer, const struct word* word) {
  if (is_vouched_for(writer, word)) return 0;
  const int is_own_cause = word->cause == claim || writer->held_cause == claim;
  for (int looks = 0; looks < MOST_READS; ++looks) {
    writer->in_step_us = hm_now_us();
    if (!is_own_cause && read_integer(&writer->plc, CAUSE) == claim) {
      writer->is_spare = 1;
      writer->other_seen_us = writer->successor_seen_us = hm_now_us();
      return 1;
    }
    sleep_until(hm_now_us() + 2 * writer->request_us + MARGIN_US / 2);
    if (read_counter(writer, word->result)) return 1;
    if (hm_now_us() - writer->in_step_us <= SLOW_REQUEST_US + 4 * writer->request_us) break;
  }
  writer->in_step_us = hm_now_us();
  return 0;
}

static enum outcome write_cause(struct plc* plc, const struct word* word) {
  const enum outcome outcome = write_verdict(plc, word->cause, word->part, NULL, 0);
  if (outcome == REFUSED) quit(LOST_SERVER, "%s", plc->refusal);
  return outcome;
}

/* Returns whether the PLC has the word's values and cause. If it must not act on them, the word gets a cause instead.
 */
static int write_values(struct plc* plc, struct word* word) {
  if (word->cause != HM_OK) return write_cause(plc, word) == WRITTEN;
  const struct hm_turn* result = word->result;
  if (!takes_length(plc, result->input_length)) {
    char words[100];
    snprintf(words, sizeof words, "a result has %zu bytes, but the values take %zu", result->input_length,
             plc->result_bytes);
    complain(words);
    word->cause = HM_FAILED;
    return 0;
  }
  const enum outcome outcome = write_verdict(plc, HM_OK, word->part, result->input, result->input_length);
  if (outcome == REFUSED) {
    complain(plc->refusal);
    word->cause = HM_FAILED;
  }
  return outcome == WRITTEN;
}

/* Returns whether the PLC has a count that has had no answer. Another copy may have written the same count, but then
 * with its own verdict. That can be equal too, so a successor that can be ahead gets a period to show itself by its
 * next count. */
static int finds_own_count(struct writer* writer, const struct word* word, uint64_t count) {
  if (read_integer(&writer->plc, COUNTER) != count || !holds_last_verdict(&writer->plc)) return 0;
  const struct hm_turn* result = word->result;
  if (!result || hm_now_us() <= result->release_us + 2 * result->period_us) return 1;
  const int64_t shown_by_us = hm_now_us() + result->period_us + MARGIN_US;
  if (shown_by_us > late_from(result)) return 0;
  sleep_until(shown_by_us);
  return 1;
}

/* The PLC acts on this. A server may take a request's items in any order, and refuse only some of them. So the counter
 * has a request of its own, which follows only a verdict that the server has taken whole. Returns whether it moved. */
static int move_counter(struct writer* writer, const struct word* word) {
  const uint64_t count = (writer->counter + word->periods) & writer->plc.counter_mask;
  const int64_t sent_us = hm_now_us();
  const enum outcome outcome = write_counter(&writer->plc, count);
  if (outcome == REFUSED) quit(LOST_SERVER, "%s", writer->plc.refusal);
  if (outcome == TAKEN_BACK && !finds_own_count(writer, word, count))
    return read_counter(writer, word->result) && writer->counter == count;
  if (outcome == WRITTEN) note_time(&writer->request_us, sent_us);
  writer->counter = count;
  writer->is_spare = 0;
  writer->takes_over_until_us = 0;
  writer->in_step_us = sent_us;
  begin_hold(writer, word->cause);
  return 1;
}

/* A successor waits for a word that takes its usual time, so only a copy that was held up asks this. */
static int is_overtaken(const struct word* word) { return word->result && !hm_may_act(word->result); }

/* Returns whether the PLC has got the word. Each try begins with a read of the counter. */
static int write_word(struct writer* writer, struct word word) {
  for (int tries = 0; tries < MOST_TRIES; ++tries) {
    if (!await_plc(writer, &word)) return 0;
    const int has_stalled = hm_now_us() - writer->in_step_us > SLOW_REQUEST_US + LONGEST_HOLD_US + writing_us(writer);
    if (has_stalled && meets_other_copy(writer, &word)) continue;
    if ((has_stalled || tries > 0) && is_overtaken(&word)) return 0;
    const int64_t sent_us = hm_now_us();
    if (!write_values(&writer->plc, &word)) continue;
    note_time(&writer->verdict_us, sent_us);
    const int was_slow = hm_now_us() - writer->read_us > SLOW_REQUEST_US + writing_us(writer);
    if (was_slow && meets_other_copy(writer, &word)) continue;
    if (was_slow && is_overtaken(&word)) return 0;
    if (word.cause == HM_OK && hm_now_us() > late_from(word.result)) {
      complain("the server has held a result up past its deadline");
      word.cause = HM_LATE;
    } else if (move_counter(writer, &word)) {
      return 1;
    }
  }
  quit(LOST_SERVER, "has lost %s: one write has failed %d times", writer->plc.options->server, MOST_TRIES);
}

/* The copy that had the chain before may have got its last word only just now, which takes it three requests. It may be
 * behind, and then writes another word after each hold. Or it may have stalled, and then looks for a claim before it
 * goes on. The wait ends when its last result is late. */
static void await_former_copy(struct writer* writer, const struct hm_turn* result) {
  const int64_t request_us = MAX(MIN(hm_now_us() - writer->read_us, SLOW_REQUEST_US), writer->request_us);
  const int64_t word_us = 4 * request_us + MARGIN_US, late_us = late_from(result) - result->period_us;
  const int64_t gain_us = result->period_us - hold_us(writer) - writing_us(writer);
  const int64_t last_claim_us = MIN(late_us, hm_now_us() + CATCH_UP_PERIODS * gain_us) - 2 * word_us;
  sleep_until(MIN(hm_now_us() + word_us, late_us));
  int is_writing = read_counter(writer, result);
  while ((is_writing || writer->held_until_us + word_us < last_claim_us) && hm_now_us() < late_us &&
         may_write(writer, &(struct word){.result = result})) {
    sleep_until(MIN(writer->held_until_us + 2 * request_us + MARGIN_US, late_us));
    is_writing = read_counter(writer, result);
    if (is_writing) continue;
    if (hm_now_us() > last_claim_us || write_verdict(&writer->plc, claim, NULL, NULL, 0) == REFUSED) return;
    sleep_until(hm_now_us() + word_us + 2 * request_us);
    if (read_integer(&writer->plc, CAUSE) == claim) return;
    is_writing = 1;
  }
}

static void take_over(struct writer* writer, const struct hm_turn* result) {
  writer->untold = 0;
  writer->successor_seen_us = INT64_MIN;
  writer->takes_over_until_us = writer->in_step_us + TAKEOVER_US + 12 * writer->request_us;
  read_counter(writer, result);
  if (!writer->is_spare) return;
  await_former_copy(writer, result);
  writer->in_step_us = hm_now_us();
}

/* An agent tells its sink of every period, or of the path between parts. So another copy can have had the chain in
 * between only if such a word is missing. */
static int follows_gap(const struct writer* writer, const struct hm_turn* result) {
  const int64_t gap_us = ((int64_t)result->skipped + 2) * MAX(result->period_us, writer->period_us) +
                         (writer->sink->watches_path ? PATH_WORDS_EVERY_US : 0);
  return writer->period_us == 0 || result->instance - writer->last_instance >= gap_us;
}

/* Returns whether the PLC has got the result as it is. */
static int write_result(struct writer* writer, const struct hm_turn* result) {
  const int is_after_gap = follows_gap(writer, result);
  writer->path_cause = HM_OK;
  writer->last_instance = result->instance;
  writer->period_us = result->period_us;
  writer->plc.result = result;
  if (is_after_gap) take_over(writer, result);
  writer->untold += result->skipped;
  if (writer->untold > 0 && write_word(writer, (struct word){HM_LATE, writer->untold, result, NULL}))
    writer->untold = 0;
  if (writer->untold == 0 && write_word(writer, (struct word){result->cause, 1, result, result}))
    return writer->held_cause == result->cause;
  complain("a result is left out, since another copy may have written a later one");
  ++writer->untold;
  return 0;
}

/* The counter stands still between parts, so only the cause can tell the PLC that the path is lost, and that it is
 * back. Parts whose tags were lost count as any results that are left out. */
static void tell_of_path(struct writer* writer, const struct hm_turn* news) {
  const struct word word = {news->cause, 1, news, NULL};
  if (!follows_gap(writer, news)) writer->last_instance = news->instance;
  if (news->skipped > 0) write_word(writer, (struct word){HM_LATE, news->skipped, news, NULL});
  const int is_known = writer->path_cause == HM_OK ? news->cause == HM_NOTHING : news->cause == writer->path_cause;
  if (is_known || !await_plc(writer, &word) || write_cause(&writer->plc, &word) != WRITTEN) return;
  writer->path_cause = writer->held_cause = news->cause;
}

/* An agent that turns this copy away says that another process has its name. */
static int is_turned_away(const struct hm_program* sink) { return strstr(sink->problem, "another ") != NULL; }

/* Only a copy that has had the chain and has lost its agent knows that results are lost. With an agent, silence may
 * mean that the chain has ended, has another host, or has a longer period now. The old verdict then goes, but nothing
 * is counted. Nor is it with a trigger, since no part need have come. */
static void tell_silence(struct writer* writer, const struct hm_program* sink) {
  const struct word lost = {HM_LOST, 1, NULL, NULL};
  if (sink->problem[0]) complain(sink->problem);
  if (sink->problem[0] && writer->period_us > 0 && !is_turned_away(sink) && !sink->watches_path) {
    write_word(writer, lost);
  } else if ((sink->problem[0] && !sink->watches_path) || is_turned_away(sink) || writer->period_us == 0 ||
             writer->held_cause == HM_LOST) {
    read_counter(writer, NULL);
  } else if (await_plc(writer, &lost) && write_cause(&writer->plc, &lost) == WRITTEN) {
    writer->path_cause = writer->held_cause = HM_LOST;
  }
}

int main(int count, char** arguments) {
  const struct options options = read_options(count, arguments);
  static struct hm_program sink;
  static struct writer writer = {.sink = &sink};
  if (!hm_open(&sink, HM_SINK, options.node, options.chain, NULL)) quit(BAD_INPUT, "a name is too long");
  sink.watches_path = options.first_value > 0;
  open_plc(&writer.plc, &options);
  writer.read_us = hm_now_us();
  writer.counter = read_integer(&writer.plc, COUNTER);
  writer.verdict_us = writer.request_us = MIN(hm_now_us() - writer.read_us, LONGEST_HOLD_US / 4);
  begin_hold(&writer, HM_OK);
  signal(SIGTERM, stop);
  signal(SIGINT, stop);
  struct hm_turn result;
  int64_t patience_us = LEAST_SILENCE_MS * 1000, silent_at_us = hm_now_us() + patience_us;
  while (!is_stopping) {
    const int64_t now_us = hm_now_us();
    if (poll(&(struct pollfd){sink.socket, POLLIN, 0}, 1, 0) == 0) writer.in_step_us = now_us;
    const int has_word = hm_next(&sink, &result, LEAST_SILENCE_MS / 2);
    if (has_word && !result.tag) {
      tell_of_path(&writer, &result);
      silent_at_us = hm_now_us() + result.period_us + 3 * PATH_WORDS_EVERY_US;
    } else if (has_word) {
      /* This is the only answer for which the agent counts a result that the sink has taken as missed. */
      if (!write_result(&writer, &result)) hm_end_(&sink, HM_TOOK_LATE, 0);
      writer.plc.result = NULL;
      patience_us = MAX(SILENT_AFTER_PERIODS * result.period_us, LEAST_SILENCE_MS * 1000);
      /* The next result may reach another host, as late as its deadline. */
      silent_at_us = MAX(hm_now_us(), result.finish_by_us) + patience_us;
      if (sink.watches_path) silent_at_us = hm_now_us() + result.period_us + 3 * PATH_WORDS_EVERY_US;
    } else if (hm_now_us() >= silent_at_us) {
      tell_silence(&writer, &sink);
      silent_at_us = hm_now_us() + patience_us;
    }
    /* Only a request keeps the session open through a long period. */
    if (hm_now_us() > writer.read_us + SESSION_MS * 1000 / 3) read_counter(&writer, NULL);
    /* This renews the session's keys when they are due. */
    UA_Client_run_iterate(writer.plc.client, 0);
  }
  if (writer.period_us > 0 && !is_turned_away(&sink)) write_word(&writer, (struct word){HM_ABSENT, 1, NULL, NULL});
  UA_Client_delete(writer.plc.client);
}
