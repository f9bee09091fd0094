#pragma once

#include <map>
#include <string>

namespace lockstep {

struct LogicalPlan;
struct TableDefinition;

// The parts of a value that a job can observe. Those of an ARRAY are its length and these parts of each element.
struct Subfields {
  // Otherwise only `members` and whether the value is NULL.
  bool is_whole = true;
  // The fields of a ROW by name, or the values of a MAP by STRING key.
  std::map<std::string, Subfields> members;

  // Returns nullptr if nothing of that member can be observed.
  const Subfields* FindMember(const std::string& name) const;

  // Returns the union over all members.
  Subfields MergeMembers() const;

  void Merge(const Subfields& other);
};

// Returns the parts of the stored row of `table` on which its watermark or any query of `plan` depends.
Subfields FindAccessedSubfields(const LogicalPlan& plan, const TableDefinition& table);

}  // namespace lockstep
