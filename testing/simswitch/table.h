/* The switch's rules: a hash table of its own, keyed by table number, priority and match, and
 * those that it holds of the pool. */
#ifndef TABLE_H
#define TABLE_H

#include "rule.h"

/* The installed rule with the same key, or null. */
struct rule *table_find(const struct rule *);

/* No installed rule may have the same key. */
void table_insert(struct rule *);
void table_remove(struct rule *);

/* Appends pointers to the rules that pass: the version table first, and shared rules last. */
void table_select(const struct filter *, struct buffer *selected);

#endif
