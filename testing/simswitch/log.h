/* The switch's log: one JSON line for each start and for each transaction. The switch stops if it
 * cannot write a line, so it never confirms a change that is not in the log. */
#ifndef LOG_H
#define LOG_H

#include "table.h"

/* Opens the file for appending and logs a start. */
void log_open(const char *path);

/* Appends the text of a rule's key, which is all of a "del" entry and the start of an "add". */
void log_format_key(struct buffer *, const struct rule *, const struct match *);

/* These make one line. Deletions come first. Shared rules are named by number. */
void log_deleted(const struct rule *);
void log_added(struct rule *, const struct buffer *texts);
void log_deleted_shared(struct numbers);
void log_added_shared(struct numbers);
void log_write(void);

#endif
