#include "table.h"

#include <stdlib.h>

#include "holding.h"
#include "pool.h"

static struct rule **buckets;
static size_t bucket_count; /* A power of two, once there has been a rule. */
static size_t rule_count;

/* Every bundle searches the version table and the one after it, where Open vSwitch has an index.
 * So the tables from there on have a bucket of their own. */
static struct rule *versions;

static struct rule **bucket_of(const struct rule *rule)
{
    return rule->table >= VERSION_TABLE ? &versions : &buckets[rule->hash & (bucket_count - 1)];
}

struct rule *table_find(const struct rule *key)
{
    for (struct rule *rule = buckets ? *bucket_of(key) : NULL; rule; rule = rule->next) {
        if (rule_has_key_of(rule, key)) {
            return rule;
        }
    }
    return key->table < VERSION_TABLE ? holding_find(key) : NULL;
}

static void link_rule(struct rule *rule)
{
    rule->next = *bucket_of(rule);
    *bucket_of(rule) = rule;
}

static void grow(void)
{
    struct rule **old = buckets;
    size_t old_count = bucket_count;
    bucket_count = old_count ? 2 * old_count : 256;
    buckets = reallocate(NULL, bucket_count * sizeof *buckets);
    for (size_t i = 0; i < bucket_count; i++) {
        buckets[i] = NULL;
    }
    for (size_t i = 0; i < old_count; i++) {
        for (struct rule *rule = old[i], *next; rule; rule = next) {
            next = rule->next;
            link_rule(rule);
        }
    }
    free(old);
}

void table_insert(struct rule *rule)
{
    if (pool_has(rule)) {
        holding_insert(rule);
        return;
    }
    if (rule_count++ >= bucket_count / 2) {
        grow();
    }
    link_rule(rule);
    rule->installed = true;
}

void table_remove(struct rule *rule)
{
    if (pool_has(rule)) {
        holding_remove(rule);
        return;
    }
    struct rule **link = bucket_of(rule);
    while (*link != rule) {
        link = &(*link)->next;
    }
    *link = rule->next;
    rule->installed = false;
    rule_count--;
}

static void select_in(struct rule *bucket, const struct filter *filter, struct buffer *selected)
{
    for (struct rule *rule = bucket; rule; rule = rule->next) {
        if (filter_admits(filter, rule->table, rule->cookie) && filter_covers(filter, rule)) {
            put_bytes(selected, &rule, sizeof rule);
        }
    }
}

void table_select(const struct filter *filter, struct buffer *selected)
{
    select_in(versions, filter, selected);
    if (filter->table < VERSION_TABLE || filter->table == ALL_TABLES) {
        for (size_t i = 0; i < bucket_count; i++) {
            select_in(buckets[i], filter, selected);
        }
        holding_select(filter, selected);
    }
}
