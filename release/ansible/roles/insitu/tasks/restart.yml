# Each task ends on all machines before the next begins, and a failure anywhere stops them all.
- name: Begin only if all nodes are ready
  ansible.builtin.import_tasks: ready.yml
  vars: {awaited: "{{ insitu_nodes }}"}

- name: Restart the sites side by side
  ansible.builtin.include_tasks: restart-members.yml
  vars: {members: "{{ insitu_nodes | selectattr('site') | selectattr('turn', 'eq', turn) | list }}"}
  loop: "{{ insitu_all.nodes | selectattr('site') | map(attribute='turn') | unique | list }}"
  loop_control: {loop_var: turn}

- name: Restart the coordinators one at a time
  ansible.builtin.include_tasks:
    file: restart-coordinator.yml
    apply:
      when: inventory_hostname == coordinator.machine
  loop: "{{ insitu_coordinators }}"
  loop_control: {loop_var: coordinator, label: "{{ coordinator.name }}"}
