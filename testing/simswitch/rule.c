#include "rule.h"

uint32_t hash_words(uint64_t hash, const uint8_t *bytes, size_t length)
{
    for (size_t at = 0; at + 8 <= length; at += 8) {
        uint64_t word;
        memcpy(&word, bytes + at, 8);
        hash = (hash + word) * UINT64_C(0x9e3779b97f4a7c15);
        hash ^= hash >> 29;
    }
    return (uint32_t) (hash * UINT64_C(0x9e3779b97f4a7c15) >> 32);
}

struct rule *rule_create(unsigned table, unsigned priority, uint64_t cookie,
                         const struct match *match, const uint8_t *instructions, size_t length)
{
    static struct buffer key;
    key.size = 0;
    match_write(&key, match);

    struct rule *rule = reallocate(NULL, sizeof *rule + key.size + length);
    *rule = (struct rule) {
        .cookie = cookie,
        .priority = (uint16_t) priority,
        .match_length = (uint16_t) key.size,
        .length = (uint16_t) (key.size + length),
        .table = (uint8_t) table,
    };
    memcpy(rule->bytes, key.data, key.size);
    memcpy(rule->bytes + key.size, instructions, length);
    rule->hash = hash_words((uint64_t) table << 16 | priority, key.data, key.size);
    return rule;
}

void rule_match(const struct rule *rule, struct match *match)
{
    if (match_read(rule->bytes, rule->match_length, match) != OK) {
        fatal("a stored match does not decode");
    }
}

bool rule_has_key_of(const struct rule *rule, const struct rule *key)
{
    return rule->hash == key->hash && rule->table == key->table && rule->priority == key->priority
        && rule->match_length == key->match_length
        && !memcmp(rule->bytes, key->bytes, key->match_length);
}

bool filter_covers(const struct filter *filter, const struct rule *rule)
{
    if (filter->match.count == 0) {
        return true;
    }
    struct match match;
    rule_match(rule, &match);
    return match_covers(&filter->match, &match);
}
