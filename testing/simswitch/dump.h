/* Answers multipart requests: the rules, and what ovs-ofctl needs to know of ports and tables. */
#ifndef DUMP_H
#define DUMP_H

#include "buffer.h"
#include "openflow.h"

/* The whole answer is made at once, so it shows the table at one moment. */
enum error dump_answer(const uint8_t *request, struct buffer *out);

#endif
