/* Which of the pool's rules this switch has: a bit for each. */
#ifndef HOLDING_H
#define HOLDING_H

#include "rule.h"

bool holding_has(uint32_t number);

/* These do for shared rules what table.h says. */
struct rule *holding_find(const struct rule *);
void holding_insert(const struct rule *);
void holding_remove(const struct rule *);
void holding_select(const struct filter *, struct buffer *selected);

/* Removes those that pass the filter, and tells of them. */
void holding_remove_all(const struct filter *, void (*removed)(struct numbers));

#endif
