#include "pool.h"

#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <unistd.h>

#define BUCKETS (1u << 21)
#define WORDS (24 * POOL_RULES)

enum index { BY_BYTES, BY_KEY };

/* The file, which is sparse. All zeros is an empty pool. No rule has the number or the place 0. */
static struct {
    _Atomic uint64_t rules_taken;
    _Atomic uint64_t words_taken;
    _Atomic uint32_t buckets[2][BUCKETS];
    struct pool_entry entries[POOL_RULES];
    uint64_t words[WORDS];
} *pool;

static int texts;
static struct buffer expected;

const struct pool_entry *pool_entries;
uint64_t *pool_words;
size_t pool_bytes;

void pool_open(const char *path)
{
    int folder = open(path, O_RDONLY | O_DIRECTORY), file = -1;
    if (folder < 0 || (file = openat(folder, "shared-rules", O_RDWR | O_CREAT, 0644)) < 0
        || (texts = openat(folder, "shared-rules.txt", O_WRONLY | O_APPEND | O_CREAT, 0644)) < 0
        || (lseek(file, 0, SEEK_END) == 0 && ftruncate(file, sizeof *pool) < 0)
        || (pool = mmap(NULL, sizeof *pool, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0))
            == MAP_FAILED) {
        fatal("cannot share rules in %s: %s", path, strerror(errno));
    }
    close(file);
    close(folder);
    pool_entries = pool->entries;
    pool_words = pool->words;
    pool_bytes = sizeof pool->words;
}

static struct rule *rule_at(uint32_t place)
{
    return place ? (struct rule *) (pool->words + place) : NULL;
}

static _Atomic uint32_t *bucket_by_bytes(unsigned table, unsigned priority, uint64_t cookie,
                                         const uint8_t *bytes, size_t length)
{
    uint32_t hash = hash_words(cookie * 0x1000001 + (table << 16 | priority), bytes, length);
    return &pool->buckets[BY_BYTES][hash % BUCKETS];
}

static struct rule *find(unsigned table, unsigned priority, uint64_t cookie, const uint8_t *bytes,
                         size_t length)
{
    struct rule *rule = rule_at(*bucket_by_bytes(table, priority, cookie, bytes, length));
    while (rule
           && (rule->cookie != cookie || rule->table != table || rule->priority != priority
               || rule->length != length || memcmp(rule->bytes, bytes, length))) {
        rule = rule_at(rule->links[BY_BYTES]);
    }
    return rule;
}

struct rule *pool_find(unsigned table, unsigned priority, uint64_t cookie, const uint8_t *bytes,
                       size_t length)
{
    struct rule *rule = pool ? find(table, priority, cookie, bytes, length) : NULL;
    return rule && rule->spelt ? rule : NULL;
}

void pool_expect(unsigned table, unsigned priority, uint64_t cookie, const uint8_t *bytes,
                 size_t length)
{
    _Atomic uint32_t *bucket = bucket_by_bytes(table, priority, cookie, bytes, length);
    __builtin_prefetch(bucket);
    put_bytes(&expected, &bucket, sizeof bucket);
}

void pool_fetch(void)
{
    for (size_t i = 0; i < COUNT(expected, _Atomic uint32_t *); i++) {
        const uint64_t *rule = pool->words + **ITEM(expected, _Atomic uint32_t *, i);
        __builtin_prefetch(rule);
        __builtin_prefetch(rule + 8);
        __builtin_prefetch(rule + 14);
    }
    buffer_consume(&expected, expected.size);
}

static struct rule *find_key_from(uint32_t place, const struct rule *key)
{
    struct rule *rule = rule_at(place);
    while (rule && !rule_has_key_of(rule, key)) {
        rule = rule_at(rule->links[BY_KEY]);
    }
    return rule;
}

struct rule *pool_find_key(const struct rule *key)
{
    return pool ? find_key_from(pool->buckets[BY_KEY][key->hash % BUCKETS], key) : NULL;
}

/* The line begins with its newline, so one that a dying switch cut short harms no other. */
static void write_text(uint32_t number, const uint8_t *text, size_t length)
{
    static struct buffer line;
    put_string(&line, "\n");
    put_decimal(&line, number);
    put_string(&line, " \"");
    put_bytes(&line, text, length);
    put_string(&line, "\"");
    if (write(texts, line.data, line.size) != (ssize_t) line.size) {
        fatal("cannot write shared-rules.txt");
    }
    buffer_consume(&line, line.size);
}

/* Two switches may add the same rule at once, under two numbers. But a key has one first rule. */
static void publish(struct rule *rule, uint32_t place)
{
    _Atomic uint32_t *bucket = &pool->buckets[BY_KEY][rule->hash % BUCKETS];
    const struct rule *first;
    rule->links[BY_KEY] = *bucket;
    do {
        first = find_key_from(rule->links[BY_KEY], rule);
        rule->key_number = first ? first->number : rule->number;
    } while (!first && !atomic_compare_exchange_weak(bucket, &rule->links[BY_KEY], place));

    bucket = bucket_by_bytes(rule->table, rule->priority, rule->cookie, rule->bytes, rule->length);
    rule->links[BY_BYTES] = *bucket;
    while (!atomic_compare_exchange_weak(bucket, &rule->links[BY_BYTES], place)) {
    }
}

static struct rule *copy(const struct rule *own)
{
    size_t words = padded(sizeof *own + own->length) / 8;
    uint64_t number = 1 + pool->rules_taken++;
    uint64_t place = 1 + atomic_fetch_add(&pool->words_taken, words);
    if (number >= POOL_RULES || place + words > WORDS) {
        return NULL;
    }
    struct rule *rule = memcpy(pool->words + place, own, sizeof *own + own->length);
    rule->number = (uint32_t) number;
    rule->logged = true;
    pool->entries[number] = (struct pool_entry) {rule->cookie, (uint32_t) place, rule->table};
    publish(rule, (uint32_t) place);
    return rule;
}

/* The text is written last, and maybe by several switches. If it came first, all that get a bundle
 * at once would queue for the file, and each would make a copy. */
struct rule *pool_add(const struct rule *own, const uint8_t *text, size_t length)
{
    if (!pool) {
        return NULL;
    }
    struct rule *rule = find(own->table, own->priority, own->cookie, own->bytes, own->length);
    rule = rule ? rule : copy(own);
    if (rule && !rule->spelt) {
        write_text(rule->number, text, length);
        rule->spelt = true;
    }
    return rule;
}
