package dev.tern.pipeline;

import dev.tern.model.Resource;

/**
 * Why a rule exists.
 *
 * @param entry the place, from 0, of the router's route or the group's rule; 0 for other resources
 */
public record Cause(Resource resource, int entry) {}
